# A bucket in another region failed every backup

**Found by.** An independent model's test.

**How it showed.** EKS sets `AWS_REGION` to the cluster's region, and the manual advises a bucket in a second one. The first request failed with `AuthorizationHeaderMalformed`.

**Cause.** The library corrects a region only if none is set. A review found two more wrong assumptions: its chain of credentials drops errors and continues anonymously, and it ignores the `endpoint_url` of a profile, so a private server's key ID went to AWS.

**Fix.** A refusal that names a region opens the client again with it. Passing no region was rejected, because the lookup needs a further permission. One provider of credentials is selected at the start. A profile with an endpoint needs the variable.

**Cost.** One refused request for each command. The mock is not AWS, and the failed renewal of a role has no test.

**Test.** `TestBucketOfAnotherRegionIsReadable`, `TestProfileOfAnotherServerNeedsItsEndpoint`.
