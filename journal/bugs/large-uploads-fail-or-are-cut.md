# Large uploads failed at Google's endpoint, and a cut one passed for whole

Status: fixed.

Found by reading minio-go, and shown with a stub in place of the network. No real endpoint was tried.

**How it showed.** At `storage.googleapis.com`, the probe passed, and every object of 5 MiB or more failed with "MD5Sum cannot be calculated with size '-1'".
At any other endpoint, content whose reader failed with `io.ErrUnexpectedEOF` was stored as far as it went, with no error.

**Cause.** Given a stream, the library sends it to Google in one request, and refuses to do that with a checksum. Elsewhere it fills each part with `io.ReadFull`, which reports a short last part by that same error.

**Fix.** `s3.Put` cuts the parts itself, and uses the library only for the requests. Only `io.EOF` ends the content. To drop the checksum for Google would have been shorter, but a single request cannot be tried again.

**Tests.** `bucket.TestAnObjectOfAnySizeIsStoredWhole` and `TestAnUploadThatFailsLeavesNothing`. `node.TestScheduledBackupsRestoreToAnyPoint` runs against SeaweedFS.
