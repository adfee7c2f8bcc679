"""The one video that every system plays, and the judge of what a receiver recorded."""

import subprocess
from dataclasses import dataclass
from pathlib import Path

FPS = 25
LENGTH_S = 130
SEGMENT_LENGTHS_S = (1, 2, 6)

# A tier's rate on the wire, and its lines.
TIERS = {500: 180, 1000: 270, 2000: 360, 4000: 540}

# Headers take 5% of a tier, and the multiplex takes some of the rest.
MUX_SHARE = 0.94
PICTURE_SHARE = 0.8


@dataclass(frozen=True)
class Video:
    folder: Path

    def stream(self, kbps: int) -> Path:
        return self.folder / f"{kbps}.ts"

    def segments(self, kbps: int, segment_s: int) -> Path:
        return self.folder / f"{kbps}-by-{segment_s}"

    def encode(self) -> None:
        """Encodes each tier once, with key frames 1 s apart, and packs it for multicast and for HLS."""
        for kbps, height in TIERS.items():
            if self._sums(kbps).exists():
                continue
            self.folder.mkdir(parents=True, exist_ok=True)
            rate = int(kbps * PICTURE_SHARE)
            _ffmpeg(
                f"-f lavfi -i testsrc2={height * 16 // 9}x{height}:r={FPS},noise=alls=12:allf=t -t {LENGTH_S}"
                f" -c:v libx264 -preset superfast -tune zerolatency -g {FPS} -sc_threshold 0"
                f" -b:v {rate}k -maxrate {rate}k -bufsize {rate // 5}k"
                f" -muxrate {int(kbps * MUX_SHARE)}k -muxdelay 0.3 -pat_period 0.5 -pcr_period 40 {kbps}.ts",
                self.folder,
            )
            for segment_s in SEGMENT_LENGTHS_S:
                self.segments(kbps, segment_s).mkdir(exist_ok=True)
                _ffmpeg(
                    f"-i ../{kbps}.ts -c copy -hls_time {segment_s} -hls_list_size 0 -hls_segment_type fmp4"
                    " -hls_segment_filename %d.m4s all.m3u8",
                    self.segments(kbps, segment_s),
                )
            self._sums(kbps).write_text("\n".join(_decode(self.stream(kbps))))

    def judge(self, recording: Path) -> list[int]:
        """For each frame of the video, the tier from which the recording shows it without a wrong pixel, or 0."""
        clean = {
            pixels: (frame, kbps) for kbps in TIERS for frame, pixels in enumerate(self._sums(kbps).read_text().split())
        }
        shown = [0] * (LENGTH_S * FPS)
        for pixels in _decode(recording):
            if pixels in clean:
                frame, kbps = clean[pixels]
                shown[frame] = kbps
        return shown

    def _sums(self, kbps: int) -> Path:
        return self.folder / f"{kbps}.sums"


def _decode(stream: Path) -> list[str]:
    rows = _ffmpeg(
        f"-max_error_rate 1 -threads 1 -i {stream.name} -an -autoscale 0 -fps_mode passthrough"
        " -f framehash -hash murmur3 -",
        stream.parent,
    )
    return [row.split()[-1] for row in rows.splitlines() if not row.startswith("#")]


def _ffmpeg(arguments: str, folder: Path) -> str:
    return subprocess.check_output(
        ["nice", "ffmpeg", "-nostdin", "-v", "fatal", "-y", *arguments.split()], cwd=folder, text=True
    )
