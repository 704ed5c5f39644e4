package admin

import (
	"fmt"
	"time"
)

// ScheduledBackups is what one node knows of the backups that the cluster file asks for: see keeper.Status.
type ScheduledBackups struct {
	Node     string    `json:"node,omitempty"`
	LogTime  time.Time `json:"log_time,omitzero"`
	FullTime time.Time `json:"full_time,omitzero"`
	Failure  string    `json:"failure,omitempty"`
	Overdue  string    `json:"overdue,omitempty"`
}

func (s scrape) scheduledBackups(b *ScheduledBackups) {
	if b == nil {
		b = &ScheduledBackups{}
	}
	s.gauge("backup_failing", "Whether this node's last try at scheduled backups failed.", bit(b.Failure != ""))
	s.gauge("backup_overdue", "Whether the kept log or the last full backup is too old, as far as this node knows.", bit(b.Overdue != ""))
	s.gauge("backup_log_timestamp_seconds", "The time through which the log is backed up, or 0.", float64(max(b.LogTime.Unix(), 0)))
	s.gauge("backup_full_timestamp_seconds", "When the last scheduled full backup was taken, or 0.", float64(max(b.FullTime.Unix(), 0)))
}

// backupRows go by the node with the latest news, and add every node's failure.
func (s *Survey) backupRows() (rows [][]string) {
	var latest *ScheduledBackups
	for _, n := range s.Nodes {
		b := n.ScheduledBackups
		if b == nil {
			continue
		}
		if latest == nil || b.LogTime.After(latest.LogTime) {
			latest = b
		}
		if b.Failure != "" {
			rows = append(rows, nil, []string{fmt.Sprintf("Warning: backups are failing at %s: %s.", n.Name, b.Failure)})
		}
	}
	if latest == nil {
		return nil
	}
	if latest.Overdue != "" {
		rows = append(rows, nil, []string{"Warning: " + latest.Overdue + "."})
	}
	summary := "Backups: waiting for a full backup."
	if !latest.FullTime.IsZero() {
		summary = fmt.Sprintf("Backups: kept by %s, with a full backup of %s and the log through %s.",
			latest.Node, latest.FullTime.UTC().Format(time.RFC3339), latest.LogTime.UTC().Format(time.RFC3339))
	}
	return append(rows, nil, []string{summary})
}
