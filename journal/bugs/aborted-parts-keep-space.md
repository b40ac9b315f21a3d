# An open upload kept the space of another upload's aborted parts

Found by an independent tester (a model). The short parts of an aborted upload still had their space after 120 s, while another upload in the same staging
volume stayed open.

`trim_volume` did nothing below a quarter of the volume, and an old volume was examined only every 5 minutes. It now releases any unused range, and examines each volume at least
once a minute. That costs more hole punching, and up to five times the catalog queries for uploads that stay open for long.

`test_aborted_parts_are_released_beside_an_open_upload` in `tests/test_write_races.py` failed without the fix.
