package admin

import (
	"cmp"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/perchdb/perch/internal/replica"
)

// setAsideRows lists the data that nodes have set aside, if any has.
func (s *Survey) setAsideRows() (rows [][]string) {
	for _, n := range s.Nodes {
		for _, aside := range n.SetAside {
			reason, _, _ := strings.Cut(aside.Reason, "\n")
			rows = append(rows, []string{n.Name, aside.Path, humanize.IBytes(uint64(aside.Bytes)), cmp.Or(reason, "-")})
		}
	}
	if len(rows) == 0 {
		return nil
	}
	heading := [][]string{nil, {"Set aside until you remove it; perch backup folder makes a backup from it:"}, nil, {"NODE", "FOLDER", "SIZE", "WHY"}}
	return append(heading, rows...)
}

func (s scrape) setAside(v View) {
	var bytes, forks int64
	for _, aside := range v.SetAside {
		bytes += aside.Bytes
		if strings.HasPrefix(aside.Reason, replica.ErrForked.Error()) {
			forks++
		}
	}
	s.gauge("set_aside_folders", "Folders of data that this node has set aside, and keeps until an operator removes them.", float64(len(v.SetAside)))
	s.gauge("set_aside_bytes", "Their size.", float64(bytes))
	s.gauge("set_aside_forks", "How many of them had forked from the data of a majority.", float64(forks))
}
