package admin

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/perchdb/perch/internal/backup"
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
	err := h.stageFrom(r, newTransfer(w, r))
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(stallTimeout)) // if it is closed, nobody waits for the answer
	if err != nil {
		answer(w, http.StatusConflict, err.Error())
		return
	}
	answer(w, http.StatusOK, "staged")
}

func (h handlers) stageFrom(r *http.Request, conn *transfer) error {
	var start bytes.Buffer
	file, err := backup.NewReader(io.TeeReader(conn, &start))
	if err != nil {
		return err
	}
	first, err := ParseStaging(h.node, []byte(r.Header.Get(foundingHeader)), file.Header)
	if err != nil {
		return err
	}
	conn.in = io.MultiReader(&start, conn.in) // The store reads the header again.
	return h.node.StageBackup(r.Context(), conn, first)
}
