# A denser second copy

## The problem

The nightly job is limited by its links, with most of its processors idle, and the second copy is three fifths of the bytes. An earlier trial had found that the result's columns take a fifth less in dense blocks than in Parquet.

| Bits a row | Parquet | Dense |
|---|--:|--:|
| `latitude` and `longitude` | 79.7 | 49.6 |
| The key and the small side | 28.9 | 16.8 |
| All others | 141.6 | 132.8 |

Three fifths of that gain is in two columns. They are doubles with six decimal places, for which Parquet has no encoding that every reader knows.

## Options

| Option | Why not, or why |
|---|---|
| Send all columns densely, and have the partner write the file. | Both writers must make the same choices, so they cannot share what earlier segments taught them. The files grew by 2 to 4%, and the job took 1.7 times the CPU. Not built. |
| Turn every page back into values, and find by trial how it was encoded. | Most of the small side's gain comes from sharing the lengths of runs between columns, which pages cannot do. Not built. |
| Find the pages of doubles by the file's footer. | It takes more reads, and a trial for each page. Not built. |
| **The writer notes each such page, and how it compressed it.** The sender turns it into digits, and the receiver compresses it again. | The stored files do not change, and nothing else needs to be reproducible. Chosen. |

The receiver checks the file's checksum as it always has. The notes are used once, so a copy that came out wrong is next sent as it is. They are only in the writer's memory, so repairs are never packed.
A receiver asks for packing unless its link is fast or [its processors are the limit](light-blocks-when-busy.md), and a busy sender declines page by page.

Credit still counts the file's bytes, and the saved ones use it up too. Otherwise a grant would be left unread on the connection, and be taken for the next request.

## What it gains

These are single local runs on a loaded machine, by the senders' own counts.

| Cluster and input | Copied MB | Saved | Of all link bytes |
|---|--:|--:|--:|
| Six workers at 40 Mbit/s, 420 MB | 341 | 60 | 12% |
| Eight at 200 Mbit/s, 2 GB, short of processors | 1,510 | 133 | 6% |

Packing and unpacking took about 2 of the second one's 78 CPU seconds. Results were right after a crash and after a pause.

## What it costs, and what is left

- **It gains nothing on a result with no such doubles,** such as TPC-H's. The other two fifths would need the whole file to be written twice.
- A merge thread takes about 5.3 MB for a page of a MiB. Below 150 MiB of `--memory` that is up to 1.3 MB over its share, which comes out of the 64 MiB.
- The forecast and the summary count a copy by its file's size.

## On a quiet machine

Commit 5b76e657 over c19fc0fc, medians of three alternating runs, every result checked. At `standard`, the time is 0.89 (25.1 s against 28.2), link bytes 0.92 and CPU 0.95.
On another such machine e5e467e2, which does not pack, had 0.95, 0.97 and 0.83. So packing and its neighbours save 6% of the time and of the bytes, for 14% more CPU. At `fast`, the time is 0.92 and the CPU 0.93, where e5e467e2 had 0.88 and 0.87.
