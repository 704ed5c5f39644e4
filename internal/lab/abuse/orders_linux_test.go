package abuse

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/perchdb/perch/internal/data/kv"
)

// These offences are orders from a user who administers one prefix.

func init() {
	offences = append(offences,
		offence{name: "huge-pins", commit: pinPrefixes(700_000), told: "a prefix may have at most"},
		offence{name: "long-pins", commit: pinPrefixes(kv.MaxKeySize), told: "unpin some prefixes"},
		offence{name: "many-pins", commit: pinPrefixes(0), told: "unpin some prefixes"},
		offence{name: "huge-orders", commit: sendWideOrders(340_000)},
		offence{name: "wide-orders", commit: sendWideOrders(5000)},
	)
}

// pinPrefixes pins ever new prefixes of at least the given length, at all nodes at once.
func pinPrefixes(length int) func(*offender) {
	return func(o *offender) {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: o.cluster.tls}}
		for _, n := range o.cluster.nodes {
			o.crowd(8, func() {
				prefix := fmt.Sprint("tenant:", rand.Uint64())
				prefix += strings.Repeat("x", max(length-len(prefix), 0))
				order, _ := json.Marshal(map[string]any{"cluster": "abuse", "prefix": []byte(prefix), "responders": []string{"*"}})
				o.pin(&client, n, order)
			})
		}
	}
}

// sendWideOrders sends orders whose parsed form is many times their size.
func sendWideOrders(members int) func(*offender) {
	return func(o *offender) {
		client := http.Client{Transport: &http.Transport{TLSClientConfig: o.cluster.tls}}
		order := fmt.Appendf(nil, `{"cluster": "abuse", "members": [%s{}]}`, strings.Repeat("{},", members))
		o.crowd(50, func() { o.pin(&client, o.cluster.nodes[0], order) })
	}
}

func (o *offender) pin(client *http.Client, n *node, order []byte) {
	request, err := http.NewRequestWithContext(o.ctx, http.MethodPost, "https://"+n.address(adminPort)+"/do/pin", bytes.NewReader(order))
	if err != nil {
		return
	}
	request.SetBasicAuth("tenant", password)
	response, err := client.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	o.replies.add(strings.TrimSpace(string(answer)))
}
