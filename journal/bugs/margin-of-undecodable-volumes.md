# Status showed the full margin with two sites down

An independent tester (a model) stopped two sites. No chunk could be decoded, so the minimum over the decodable chunks was the tolerance, and status showed "10 of 10" for the readable data. But a read needs only
the unit rows of its range, so much data was still readable, and four more losses ended that.

A volume with too few slots now counts with a margin of 0 until its loss is acknowledged. A record that is damaged on running holders still does not count, so that one lost file does not hide a later risk.
