#!/bin/sh
# Makes the built-in slate. It needs 'apt install ffmpeg fonts-dejavu-core'.
# The loop lasts 0.96 s, which is a whole number of pictures and of each codec's frames of sound.
set -eu
cd "$(dirname "$0")/../.."
text="drawtext=font=DejaVu Sans:text=Back shortly:fontsize=72:fontcolor=0xe8eef4:x=(w-tw)/2:y=(h-th)/2"
ffmpeg -nostdin -y -v error \
  -f lavfi -i "color=0x1c2b3a:1280x720:r=25:d=0.96,$text" -f lavfi -i anullsrc=r=48000:cl=stereo:d=0.96 \
  -map 0 -map 0 -map 0 -map 1 -map 1 -map 1 -map 1 -g 24 -bf 0 \
  -c:v:0 libx264 -profile:v:0 main -bsf:v:0 filter_units=remove_types=6 \
  -c:v:1 libx265 -x265-params log-level=none:bframes=0:info=0 \
  -c:v:2 mpeg2video -s:v:2 720x576 -q:v:2 6 \
  -c:a:0 aac -c:a:1 mp2 -c:a:2 ac3 -c:a:3 eac3 -b:a 64k \
  -flags +bitexact -fflags +bitexact -muxdelay 0.2 -pcr_period 40 -pes_payload_size 0 \
  -f mpegts client/src/main/resources/tv/tiercast/client/receive/slate.ts
