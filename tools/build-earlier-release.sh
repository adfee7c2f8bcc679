#!/usr/bin/env bash
# Builds a release from this repository's history into target/release-VERSION, unless it is there. The upgrade's test starts on it.
set -euo pipefail
cd "$(dirname "$0")/.."
case ${1:-} in
  0.6.0) commit=8b644f3f03d2860396b9192f5372ac7426f1233c ;;
  0.7.0) commit=c43c65e35a8ae862bf83a88d21f17cb271ccf312 ;;
  *) echo "Usage: $0 0.6.0|0.7.0" >&2; exit 2 ;;
esac
release=$PWD/target/release-$1
[ ! -d "$release" ] || exit 0
git cat-file -e "$commit" || { echo "This needs the repository's whole history, for commit $commit." >&2; exit 1; }
rm -rf "$release.source"
mkdir -p "$release.source"
git archive "$commit" | tar -x -C "$release.source"
(cd "$release.source" && ./tiercast --version)
mv "$release.source/cli/target/tiercast" "$release"
rm -rf "$release.source"
