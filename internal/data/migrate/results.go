package migrate

import "github.com/perchdb/perch/internal/protocol/wire"

// IsHashed reports whether an entry's changes are part of the hash that checkpoints keep.
//
// Earlier releases wrote entries without authors, and kept no hash. Each node was upgraded
// at a checkpoint of its own, so the hash can cover only the entries that follow theirs.
func IsHashed(e *wire.Entry) bool { return e.Author != 0 }
