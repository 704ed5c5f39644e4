package config

import (
	"strings"
	"testing"
)

func TestASizeWithACommaIsRefused(t *testing.T) {
	var c Cluster
	for _, text := range []string{"1,5MiB", "1,500MiB", ",5GiB", "1.000,5 kB"} {
		if err := (&clusterFile{LogMaxSize: text}).parseSettings(&c); err == nil || !strings.Contains(err.Error(), "log_max_size") {
			t.Errorf("%s gives %d bytes, and the error %v", text, c.LogMaxSize, err)
		}
	}
	if size, err := ParseSize("1.5MiB"); size != 3<<19 || err != nil {
		t.Errorf("1.5MiB gives %d bytes, and the error %v", size, err)
	}
}
