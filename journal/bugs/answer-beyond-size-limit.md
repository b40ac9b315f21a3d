# An answer could exceed its limit of 10 GiB

An independent tester (a model) read that the limit counts stored bytes, while each trimmed piece of a version 2 record keeps the record's length. So 50,000 windows in one record of 1 MiB give about 50 GB.

A first fix aborted the stream at the limit, which is not the promised 413. The index has neither record lengths nor format versions, and a bound from the blocks and windows alone would refuse ordinary requests.

If its blocks times their windows exceed 640 MiB, a query now produces 64 of them, chosen by that weight, and estimates its length. If that exceeds both 9 GiB and the stored length, it produces
the whole answer once without sending it, and gets 413 at the limit. So no answer within the limit is refused for an estimate. The stream still counts its bytes, for an answer whose growth the samples miss by over 10%, and then names the limit at its end.

The cost is 64 more block reads for a large query, and a second reading of an answer of 9 to 10 GiB that grows.

`tests/waveform/test_answer_size.py` shows it, and was seen to fail without each fix.
