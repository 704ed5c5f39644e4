# A restore took a forged scheduled backup

Status: fixed.

Found by the developers, who had listed it as a limit.

**How it showed.** Someone who could write to the location, and had the public key from the cluster file, stored a full backup of their own. A restore took it. Renaming an object also changed its date unnoticed.

**Cause.** Encrypting for a public key says nothing of the writer.

**Fix.** A node with a certificate signs each object's name and file key, in the age header (`vault/signature.go`). If the key file also has `ca.crt`, a restore uses no byte of an object that no node of that authority has signed.

| other option | why not |
|---|---|
| A secret in the cluster file | Whoever has the public key has it from that file. |
| The authority of the new cluster's file | It may be a new one, and `extract` has no cluster file. |
| A signature in the receipt | A crash can leave an object without one, and it could be checked only after the whole content had been used. |

**Second fix.** A key file without a certificate still took any object, since a forger can write exactly what a cluster without TLS writes. That showed only that some honest backups must be refused too.
Nothing unverified is now read without `--unsigned`. `perch backup key --config` puts the authority in the key file. If that file has none, `perch restore` goes by the new cluster's, which the operator trusts with all the data anyway.
A mark in the key file for "no TLS" would spare such clusters the flag, but would outlive their move to TLS.

**Assumed.** Every key under the authority is trusted: also a removed node's, and those of another cluster's nodes. Whoever can write to the location can delete the newest objects.

**Tests.** `vault.TestOnlyANodesOwnObjectIsRead` and `operate.TestAKeyFileWithTheAuthorityRefusesAForgedBackup`. For the second fix, `TestAnyKeyFileRefusesAForgedBackup`, which was expected to fail, and `TestANewKeyFileHasTheClustersAuthority`.

**Cost.** About 1 KiB and one signature for each object. The location shows the signer's certificate, with its hosts. Earlier releases read signed objects, but not a key file with a certificate.
