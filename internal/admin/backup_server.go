package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/perchdb/perch/internal/roster"
	"github.com/perchdb/perch/internal/wire"
)

// foundingHeader carries the order that a restored cluster is founded on.
const foundingHeader = "Perch-Founding"

func (h handlers) backup(w http.ResponseWriter, r *http.Request) {
	if !r.URL.Query().Has("salvage") {
		ctx, cancel := context.WithTimeout(r.Context(), orderTimeout)
		defer cancel()
		if err := h.node.AwaitAcknowledged(ctx); err != nil {
			answer(w, statusNoEffect, "cannot make sure of having every acknowledged write: "+err.Error())
			return
		}
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	if err := h.node.WriteBackup(r.Context(), newTransfer(w, r)); err != nil {
		h.log.Warn("could not send a backup", "to", r.RemoteAddr, "error", err)
		panic(http.ErrAbortHandler) // so that what was sent cannot pass for all
	}
	h.log.Info("sent a backup", "user", h.userOf(r), "to", r.RemoteAddr)
}

func (h handlers) stage(w http.ResponseWriter, r *http.Request) {
	var o order
	var members []wire.Member
	err := json.Unmarshal([]byte(r.Header.Get(foundingHeader)), &o)
	if err == nil {
		err = h.checkCluster(o)
	}
	if err == nil {
		members, err = o.founders()
	}
	if err == nil {
		view := roster.New(0, members, roster.Default())
		err = h.node.StageBackup(r.Context(), newTransfer(w, r), wire.Checkpoint{Cluster: o.ID, Members: view.Members, Roster: view.Ranges})
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(stallTimeout)) // if it is closed, nobody waits for the answer
	if err != nil {
		answer(w, http.StatusConflict, err.Error())
		return
	}
	answer(w, http.StatusOK, "staged")
}
