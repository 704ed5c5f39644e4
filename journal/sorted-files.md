# Snapshots and backups as sorted files

A snapshot or a backup is a copy of the state's sorted files, taken through hard links (`store/image.go`). Both ends verify every block.
Before, the sender walked every key, and the receiver built new files from them.
