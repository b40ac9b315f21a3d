# A domain that matches no host

An independent tester (a model) set `domains = "*.DOMAIN"`. Virtual-host requests were then taken as path-style: a listing became
ListBuckets, which boto3 read as an empty bucket, and the PUT of an empty key created a bucket.

A gateway now refuses a value with a wildcard, a scheme or a path, and ListBuckets refuses the parameters of an object listing. If `domains`
omits the host altogether, an administrator's PUT of an empty key that is a valid bucket name is still a valid CreateBucket.

`test_domain_must_be_able_to_match_a_host` and `test_listing_without_a_bucket_is_not_answered_with_the_buckets` failed without the fix.
