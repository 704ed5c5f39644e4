// Game is an application that only imports the Go client.
package main

import (
	"fmt"
	"syscall"

	_ "github.com/perchdb/perch/client"
)

func main() {
	var children syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_CHILDREN, &children); err != nil {
		panic(err)
	}
	fmt.Println("had a child:", children.Maxrss > 0)
}
