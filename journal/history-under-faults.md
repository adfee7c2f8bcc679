# The history under faults

The [first design](history.md) trusted its files, its counter and its clock. Model testers broke each with one fault. The rule is now that no file is decoded unverified, or deleted on one witness.

## Checksums

The checksum was at first in the file's name, so that it appeared in the same rename as the bytes. It is now in [a receipt](bugs/way-back-hides-the-history.md). The files stay plain Parquet. We passed over three other ways.

- A process of its own for DuckDB cures the crash, but not the wrong answers.
- Parquet's encryption authenticates each page, but operators could no longer open the files.
- Remembering which files have passed would save reading, but rot changes neither a file's size nor its date.

So a question reads all of each file that it opens. The worst case is `why` for a viewer that no site knows, which searches a day: 5 GB at the full fleet. A checksum for each row group would mend that.

## The files of 0.6.0

Nothing vouches for them, so a child JVM decodes each and writes it anew. Merely surviving a read proves little, since a corrupted heap need not crash. A file is set aside only if a fresh child fails on it too, because an earlier file may have spoiled the first.
Until a period is converted, the controller refuses questions about it. Calling it a gap would have moved cursors past events that exist.

## Copying

Copying whole files looked simplest, but a file mixes shards, and would double the minutes of which the receiver has a part. So the holder exports just the wanted minutes of the wanted shards, under a random *parcel* number in a last column.
Coverage is by parcel, and a question picks one controller and one parcel for each minute of a shard. Coverage travels last, so the rows of an interrupted parcel never count. Pieces are 128 KiB, one at a time, since the same link carries the signs of life.

A controller copies nothing that it would delete at once, and no minute of which it has a damaged file. The same comparison tells `cluster remove` whether to wait.
