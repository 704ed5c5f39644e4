// Package abuse holds only a test, of what real nodes do while one user or stranger
// does its worst:
//
//	go test ./internal/lab/abuse -v -timeout 0 -abuse 20s
//	go test ./internal/lab/abuse -v -timeout 0 -abuse 20s -run TestAbuse/token-bomb
//
// It judges by real time, so it runs only when asked, and needs Linux and about eight
// idle cores. Each fault that it found also has a deterministic test beside its fix.
package abuse
