// Package takeover holds only tests, of takeovers among real nodes whose TCP sees the distance.
//
// `perch dev` delays bytes in a proxy, so there TCP never meets slow start, a lost packet or
// back-off. Here each packet between two nodes passes a small router, in a network namespace that
// each test makes for itself. That takes Linux, /dev/net/tun, and either root or user namespaces.
// Without them a test is skipped, and says why.
//
// The tests always demand right answers, and that writes resume. They hold them to the 1 s of
// promise 5 only with -idle, which needs about four idle cores:
//
//	go test ./internal/lab/takeover -v -idle
//	go test ./internal/lab/takeover -v -idle -run TestLeaderPauses -pauses 8 -writes 1000 -loss 0.01
//	go test ./internal/lab/takeover -v -idle -run TestLeaderPauses -large 500000 -megabits 100
//	go test ./internal/lab/takeover -v -idle -run TestPausesAfterOtherFaults -rounds 100 -writes 25000 -timeout 1h
//
// Behind a large value, or amid losses, that limit is kept only if the kernel has BBR.
package takeover
