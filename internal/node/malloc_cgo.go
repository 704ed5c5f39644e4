//go:build linux && cgo

package node

// #include <malloc.h>
//
// static void map_from(int size) {
// #ifdef __GLIBC__
// 	mallopt(M_MMAP_THRESHOLD, size);
// #endif
// }
//
// // glibc gives each thread an arena, and what is freed there serves no other. Any thread may fill Pebble's
// // cache, so in time each arena keeps a good part of the cache's size. This must come before Go starts threads.
// __attribute__((constructor)) static void share_arenas(void) {
// #ifdef __GLIBC__
// 	mallopt(M_ARENA_MAX, 2);
// #endif
// }
import "C"

// returnLargeBlocks has malloc give large blocks back to the system when they are freed.
//
// Pebble's cache and write buffers come from malloc. glibc starts with this same threshold,
// but unless it is set, raises it to the largest block freed so far. Large values then stay
// behind in the arena of every thread that has read some, and the cache takes twice its size or more.
func returnLargeBlocks() { C.map_from(128 << 10) }
