package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/perchdb/perch/client"
)

// This needs a cluster, such as that of `perch dev`.
func Example() {
	ctx := context.Background()
	c, err := client.New(ctx, client.Options{Addrs: []string{"127.0.0.1:6401", "127.0.0.1:6403"}, Region: "euw"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	switch err := c.Set(ctx, "ban:42", []byte("cheating")); {
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("the ban may yet take effect:", err)
	case err != nil:
		fmt.Println("nobody was banned:", err)
	default:
		reason, banned, err := c.Get(ctx, "ban:42") // every region now answers the same
		fmt.Println(string(reason), banned, err)
	}
}
