# Headers that change the stored bytes were ignored

An independent tester (a model) found that user metadata lost the plain words between two RFC 2047 words. They also saw that `aws-chunked`
without a streaming payload hash stored its framing, that `Content-Range` on a PUT and a source range on CopyObject were ignored, and that a
repeated completion accepted a wrong size and checksum.

s3s drops or ignores the first four, so the gateway now refuses them. A repeated completion compares the size, and the checksum if the
object has one of the same kind. The object may stem from another upload of the same bytes, so a CRC32 or CRC32C without a type or a part
count is not compared.

The tests of these refusals in `tests/test_ignored_input.py` failed without the fix.
