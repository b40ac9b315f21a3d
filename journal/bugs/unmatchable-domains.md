# A domain that matches no host

An independent tester (a model) set `domains = "*.DOMAIN"`. Virtual-host requests were then taken as path-style: a listing became
ListBuckets, which boto3 read as an empty bucket, and the PUT of an empty key created a bucket.

A gateway now refuses a value with a wildcard, a scheme or a path, and ListBuckets refuses the parameters of an object listing.

If `domains` omits the host altogether, the PUT of an empty key has the method, path and body of a CreateBucket. It is now refused if its host starts with the name of an existing bucket, and it has a header that only
uploads have, such as a checksum, metadata or `Expect`. The host alone cannot decide, because `archive.example.org` may be the path-style endpoint of a cluster with the bucket `archive`. A PUT without any such
header is byte for byte a CreateBucket of that endpoint, so no fix exists for it.

`test_domain_must_be_able_to_match_a_host`, `test_listing_without_a_bucket_is_not_answered_with_the_buckets` and
`test_empty_upload_to_an_unknown_virtual_host_creates_no_bucket` failed without the fix.

`test_bare_upload_to_an_unknown_virtual_host_creates_no_bucket` in `tests/test_known_issues_writes.py` shows the open case, and is expected to fail. It can only pass once a gateway knows its path-style hosts.
