# An answer could exceed its limit of 10 GiB

An independent tester (a model) read that the limit counts stored bytes, while each trimmed piece of a version 2 record keeps the record's length. So 50,000 windows in one record of 1 MiB give about 50 GB.

The stream now counts what it sends, and fails beyond the limit. That is an aborted stream and not a 413, because the index has no record lengths: a bound from the blocks and windows alone
would refuse ordinary requests with many windows. The cost is that an answer which only trimming or conversion takes beyond 10 GiB now ends there with an error.

`tests/waveform/test_answer_size.py` shows it, and was seen to fail without the fix.
