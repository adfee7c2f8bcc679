#!/usr/bin/env bash
# Builds 0.5.0 from this repository's history into target/release-0.5.0, unless it is there. The upgrade's test starts on it.
set -euo pipefail
cd "$(dirname "$0")/.."
commit=8fb682ae2a377befd47bc4e92fb9d809bc09b61d
release=$PWD/target/release-0.5.0
[ ! -d "$release" ] || exit 0
git cat-file -e "$commit" || { echo "This needs the repository's whole history, for commit $commit." >&2; exit 1; }
rm -rf "$release.source"
mkdir -p "$release.source"
git archive "$commit" | tar -x -C "$release.source"
(cd "$release.source" && ./tiercast --version)
mv "$release.source/cli/target/tiercast" "$release"
rm -rf "$release.source"
