# Amazon S3 would refuse every write

An independent reading of `48088cfe` against Amazon's rules of signing found it, and showed it with a mock. Amazon itself has not been tried.

## The cause

The transport added `Content-MD5` after the library had signed the request. Amazon demands that this header be signed whenever it is sent. MinIO and our own mock did not.

Checking the other headers against the rule found a second fault. The library signs the host in lower case and without its scheme's usual port, and we sent it as it was typed. So an endpoint such as `https://S3.example:443` could never have had a valid signature. That was found by reading, and has no test, since a test cannot count on port 443.

## The fix

The transport signs each request anew with the library's own signer, after its last header is in, and sends the host that was signed. It costs a second SHA-256 of each body.
The library's own checksum was the other way. It sends only the newer kinds, which some services refuse.

## The test

The mock of `buckets.rs` now answers 403 unless `Host`, `Content-MD5`, `Content-Type` and each `x-amz-` header are signed, and the body's hash is stated. `covered_segments_are_removed_one_by_one` fails against it on `48088cfe`. The test on a real MinIO checks the signature itself.
