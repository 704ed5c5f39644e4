# XADD forged an entry's user and effects

Status: fixed.

Found by a test of security by someone who did not write it.

**How it showed.** `XADD perch:log * user billing effects …` read back as an entry of `billing`, with a `SET` that never ran.

**Cause.** The list of names that an `XADD` may not use was a second copy, which had not grown with the stream's fields.

**Fix.** One table names the fields, both for writing them and for leaving out an `XADD`'s. Entries are rendered when they are read, so old ones are mended too. An `XADD` keeps its own `result`, as documented: Perch's would only repeat the id.

**Tests.** `kv.TestAnXADDCannotSupplyPerchsFields`.

**Cost.** An application's own field `user` or `effects` is now only in `command`.
