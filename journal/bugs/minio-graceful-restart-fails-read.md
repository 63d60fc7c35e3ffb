# Transient S3 responses failed reads for good

- **Found by:** a model-run tester. It also injected four of the other responses.
- **Symptom:** SIGTERM of MinIO failed reads with `invalid_argument`, and ended `verify`.
- **Cause:** MinIO answers the requests in progress with status 499, and every unlisted 4xx status was permanent. A review of
  every path from an S3 response to a permanent error found the other cases below.
- **Fix:** An error is permanent only if the store itself says so. Retried are: 499; `IncompleteBody`; KMS throttling, and the
  three errors of `Decrypt` that the KMS API model calls retryable; an error whose body is lost; a 404 with neither an S3 error
  code nor a request id, which was reported as a missing blob; malformed HTTP or listings, and a body that is not the requested
  range, which were reported as damage; and an error document with status 200, which counted as a successful PUT or DELETE.
  Amazon's API model documents the last only for CopyObject and CompleteMultipartUpload, but botocore checks every response
  without a binary payload. Amazon's error list has `IncompleteBody` and other `KMS.*` codes with status 400, but not these four
  KMS codes, whose spelling is inferred. None was observed on AWS.
- **Cost:** A store that always ignores `Range`, or an endpoint that is no S3 store, makes reads wait with a logged cause where
  they failed. On a store without `x-amz-request-id`, a HEAD of a missing key costs an additional GET.
- **Test:** `S3BackendTest.RetriesTransientResponses`, `Status404OfAProxyIsNoMissingObject` and `AnErrorWithStatus200IsNoSuccess`.
