package admin

import (
	"cmp"
	"fmt"
	"time"
)

// ScheduledBackups is what one node knows of the backups that the cluster file asks for: see keeper.Status.
type ScheduledBackups struct {
	Node       string    `json:"node,omitempty"`
	LogTime    time.Time `json:"log_time,omitzero"`
	FullTime   time.Time `json:"full_time,omitzero"`
	Failure    string    `json:"failure,omitempty"`
	Overdue    string    `json:"overdue,omitempty"`
	Flaw       string    `json:"flaw,omitempty"`
	Location   uint32    `json:"location,omitempty"`
	MayLoseLog bool      `json:"may_lose_log,omitempty"`
}

func (b *ScheduledBackups) isApartFrom(other *ScheduledBackups) bool {
	return b.Location != 0 && other.Location != 0 && b.Location != other.Location
}

func (s scrape) scheduledBackups(b *ScheduledBackups) {
	if b == nil {
		b = &ScheduledBackups{}
	}
	s.gauge("backup_failing", "Whether this node's last try at scheduled backups failed.", bit(b.Failure != ""))
	s.gauge("backup_overdue", "Whether the kept log or the last full backup is too old, as far as this node knows.", bit(b.Overdue != ""))
	s.gauge("backup_incomplete", "Whether the scheduled backups have a gap, or an object has lately been found lost or damaged.", bit(b.Flaw != ""))
	s.gauge("backup_may_lose_log", "Whether this voter is running out of room for the log that is not backed up.", bit(b.MayLoseLog))
	s.gauge("backup_location", "A random number that names the location in which this node finds the backups, or 0.", float64(b.Location))
	s.gauge("backup_log_timestamp_seconds", "The time through which the log is backed up, or 0.", float64(max(b.LogTime.Unix(), 0)))
	s.gauge("backup_full_timestamp_seconds", "When the last scheduled full backup was taken, or 0.", float64(max(b.FullTime.Unix(), 0)))
}

// backupRows go by the node with the latest news, and add every node's failure.
func (s *Survey) backupRows() (rows [][]string) {
	var latest *ScheduledBackups
	var flaw string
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
		if b.MayLoseLog {
			rows = append(rows, nil, []string{fmt.Sprintf("Warning: the backups are behind, and %s is running out of room for the log that they lack. They may get a gap.", n.Name)})
		}
		flaw = cmp.Or(flaw, b.Flaw)
	}
	if latest == nil {
		return nil
	}
	if flaw = cmp.Or(latest.Flaw, flaw); flaw != "" {
		rows = append(rows, nil, []string{"Warning: the backups were found incomplete: " + flaw + ". perch backup list shows what can be restored."})
	}
	for _, n := range s.Nodes {
		if b := n.ScheduledBackups; b != nil && b.isApartFrom(latest) {
			rows = append(rows, nil, []string{fmt.Sprintf("Warning: %s finds the backups in another location than %s does. Mount the same volume at every node.", n.Name, latest.Node)})
		}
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
