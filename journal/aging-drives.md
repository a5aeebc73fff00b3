# Drives that have turned over

**The problem.** A cache's drives are full for months, and no benchmark filled one more than a few times. The allocator filled the emptiest segment, and took its holes as they came.
Each turnover then cut the holes smaller. Every piece costs an index entry, a read and a punch, and a punch holds up all reads of its file.

**The model** drives the real `Space`. Conversations grow side by side, and are evicted whole after a random time, from a drive of 8,192 full fragments. A 32nd stays free. `space::tests` has a smaller one.
A full fragment of 3.7 MB is a sixth of a packed chunk of 32 MiB. *Small* records have 1 to 256 KB.

| pieces of a record after 30 turnovers; pieces a GB | before | records from 256 KiB take the best hole of the file | and the others the best of their segment |
|---|---|---|---|
| 3.7 MB, evicted one conversation at a time | 9.3; 2,906 | **1.25; 391** | |
| 3.7 MB, evicted by a 64th | 8.2; 2,563 | 1.10; 342 | |
| 5.5 MB, which is a raw chunk's | 8.6; 1,810 | 1.46; 310 | |
| 480 KB, evicted by a 64th | 9.8; 23,249 | 1.26; 2,970 | |
| 3.7 MB, and half of the records small | 8.5; 5,126 | 1.57; 947 | **1.40; 844** |
| the same with nine tenths | 8.3; 22,095 | 2.87; 7,606 | **1.69; 4,496** |

Before, the pieces went on growing: to 9 to 12 after 100 turnovers. With the first change they stay within 0.1 of the figures above, or fall.
The first hole of the segment that holds a record, instead of the best, gave 1.96 in the last row.
A threshold of 64 KiB gave 1.25 there, but 1,557 changes of segment a GB against 1,070. Each writes two pages or more, which is an eighth of such a record. So it stays at 256 KiB.

**Summaries.** Nearly every huge record now changes segments, and each change punched the segment's summary. That would have been 381 more punches a GB in the first row. A summary is now overwritten with zeros, for its own length only.
So a GB takes one punch for each piece, or fewer where neighbours go together: at most 391, from up to 3,220 with the same chunks. These are counts in the model. No NVMe drive was tried.

**What went wrong.**

- Under a rate cap, reading, zeroing and writing a summary each waited in the queue behind all turns' reads. A write with precedence then waited for 25 MB of reads instead of 8, which a test caught. A summary of one page is now charged to the cap without queueing.
- A segment that had been emptied used to be a hole in the file, which a start skips. With zeros in place of its summary it would have been scanned. A start now also looks whether the data area is blank.
