package admin

import "time"

func (s scrape) stream(u Usage) {
	if u.Stream == nil {
		return
	}
	r, ok := u.Stream()
	if !ok {
		return
	}
	var age time.Duration
	if !r.Oldest.IsZero() {
		age = max(time.Since(r.Oldest), 0)
	}
	s.gauge("stream_entries", "Entries that perch:log has.", float64(r.Entries))
	s.gauge("stream_bytes", "Their size, before compression.", float64(r.Bytes))
	s.gauge("stream_oldest_age_seconds", "The age of the oldest.", age.Seconds())
	s.gauge("stream_max_bytes", "The size to which the stream is trimmed, where no group holds it.", float64(r.MaxBytes))
	s.gauge("stream_max_held_bytes", "The most that groups can hold, by log_hold_size and the fullest disk.", float64(r.MaxHeldBytes))
	s.gauge("stream_max_age_seconds", "log_max_age, or 0.", r.MaxAge.Seconds())
	for _, g := range r.Groups {
		group := []string{"stream", "group", printable(g.Stream), printable(g.Name)}
		s.gauge("group_lag_entries", "Entries of perch:log after a consumer's position, of any prefix.", float64(g.Entries), group...)
		s.gauge("group_lag_bytes", "The size of those that are kept.", float64(g.Bytes), group...)
		s.gauge("group_lag_seconds", "The time from the first of those to the last.", g.Time.Seconds(), group...)
		s.gauge("group_lost", "Whether an entry after that position has been trimmed.", bit(g.IsLost), group...)
	}
}
