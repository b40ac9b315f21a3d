# Operations ignored subresources, parameters and headers

An independent tester (a model) called boto3's `get_part`, and got 200 with the XML of ListParts as the part's bytes. s3s routes by the subresources that it knows, and only seven
operations checked for others.

Every operation now has an allow-list of query parameters, and an unlisted operation accepts none. `x-amz-*` headers have one allow-list instead of the former deny-list. It is not
per operation, because clients repeat the headers of an upload on its parts and its completion. A comparison with botocore's model also showed that `x-amz-expected-bucket-owner`,
`x-amz-if-match-initiated-time`, ListBuckets' `bucket-region` and CreateBucket's tags were ignored, and the admin API ignored every unknown query parameter.

| Still accepted without an effect | Why |
|---|---|
| `metadata` in ListObjectsV2 | minio-go can send it to any server |
| `x-amz-storage-class` | The manual has always said that the class is `STANDARD` |
| Unknown fields in the JSON body of some admin commands | Not examined |

`tests/test_ignored_input.py` tests each operation.

## Found at the same time

- **Half-closed connections** got no response, because hyper takes the end of the input for a disconnection. With `half_close`, a client that has left is noticed only at the first write of
  its response. A rate-limited upload writes a space every second, so its accounting is unchanged.
- **An invalid or multiple `Range`** got 400 from s3s. It now takes the path that removes headers after the signature check.
- **`includerestricted`** keeps its default of `true`. The text of the specification was not available, and its repository has only the JSON schema. ORFEUS, RESIF and the EIDA federator, which cites the specification,
  all have `false`, so that is very probably its value. An anonymous answer is the same with either, so `query` and `extent` conform. On the authenticated paths, `false` would silently empty the answers for a private archive,
  which the manual of 0.3.0 promised.
