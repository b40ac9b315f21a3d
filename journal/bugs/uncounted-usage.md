# Usage omitted three kinds of request

An independent tester (a model) found that `clast usage` lacked requests that waited for a starting gateway, downloads that outlasted a
shutdown, and `clast waveform get`, which also ignored its rate limit. Another found that an upload which outlasted a shutdown kept its
space, unmarked.

A request took the ledger before its wait for the gateway, and now takes it afterwards. The admin API dropped the extension that names the
sources of a response, and now keeps it. After the 30 s of a shutdown the connections were left running, so their records and chunks were
dropped only after the last commit. They are now cancelled and awaited first.

The three tests in `tests/test_usage_coverage.py` failed without the fix. None of them covers the upload.
