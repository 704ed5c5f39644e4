# A restore takes a forged scheduled backup, unless its key file has the authority

Status: partly fixed.

Found by the developers, who had listed it as a limit.

**How it showed.** Someone who could write to the location, and had the public key from the cluster file, stored a full backup of their own. A restore took it. Renaming an object also changed its date unnoticed.

**Cause.** Encrypting for a public key says nothing of the writer.

**Fix.** A node with a certificate signs each object's name and file key, in the age header (`vault/signature.go`). If the key file also has `ca.crt`, a restore uses no byte of an object that no node of that authority has signed. The manual now makes the key file so.

| other option | why not |
|---|---|
| A secret in the cluster file | Whoever has the public key has it from that file. |
| The authority of the new cluster's file | It may be a new one, and `extract` has no cluster file. |
| A signature in the receipt | A crash can leave an object without one, and it could be checked only after the whole content had been used. |

**What stays open.** A key file without a certificate takes any object, and the command says so. It must: a forger can write exactly what an earlier release, or a cluster without TLS, writes. A removed node's key can still sign, and so can a node of another cluster under the same authority.

**Tests.** `vault.TestOnlyANodesOwnObjectIsRead` and `operate.TestAKeyFileWithTheAuthorityRefusesAForgedBackup`. `operate.TestAnyKeyFileRefusesAForgedBackup` is expected to fail.

**Cost.** About 1 KiB and one signature for each object. The location shows the signer's certificate, with its hosts. Earlier releases read signed objects, but not a key file with a certificate.
