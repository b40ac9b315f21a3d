# Trimming records to the window

Dataselect returned whole records. ObsPy's `get_waveforms` trims on the client, so no test noticed. ROVER requests one day at a time, and
rejects an answer with samples of two days.

| Option | Verdict |
|---|---|
| Decode and pack again, through the writer of the version 3 conversion | Loses the byte order and unknown blockettes, and needs an encoder for each gain-ranged encoding |
| Write the edge records as 32-bit integers | Changes the encoding within a trace |
| Edit the record: its time, its count, and a slice of its payload | Chosen. Fixed-width encodings need no decoder |

Steim needs no general encoder either. Inner words are copied, and a part of a word always fits a layout with fewer and wider differences. Only
Steim-1 can grow, by one word, because it has no layout for three differences. A full record then doubles its length, as it may when it needs a new
blockette 1001.

Version 2 has microseconds. At 3 Hz or 20.000221 Hz, the first sample of a window is usually between two. Rounding would move every sample of the
record by up to 0.5 µs, so [a few leading samples stay](bugs/trimming-at-fractional-microseconds.md) instead. ROVER should be expected to reject those.

Records with a leap second stay whole. The samples of second 60 are in neither day's window, so trimming would lose them.
