package admin

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/store"
)

// queryFrom and placeIn pass the place where a transfer goes on.

func queryFrom(p backup.Place) string {
	text, _ := json.Marshal(p) // It has only numbers.
	return "?from=" + url.QueryEscape(string(text))
}

func placeIn(r *http.Request) (p backup.Place, err error) {
	if text := r.URL.Query().Get("from"); text != "" && json.Unmarshal([]byte(text), &p) != nil {
		return p, errors.New("malformed place to go on from")
	}
	return p, nil
}

func (h handlers) backup(w http.ResponseWriter, r *http.Request) {
	from, err := placeIn(r)
	if err != nil {
		answer(w, http.StatusBadRequest, err.Error())
		return
	}
	ctx := r.Context()
	if r.URL.Query().Has("salvage") {
		ctx = store.ForSalvage(ctx)
	} else {
		ctx, cancel := context.WithTimeout(ctx, orderTimeout)
		defer cancel()
		if err := h.node.AwaitAcknowledged(ctx); err != nil {
			answer(w, statusNoEffect, "cannot make sure of having every acknowledged write: "+err.Error())
			return
		}
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	conn := newTransfer(w, r)
	if err := h.node.WriteBackup(ctx, conn, from); err != nil {
		h.log.Warn("could not send a backup", "to", r.RemoteAddr, "error", err)
		if !conn.hasWritten { // as when some keeper is out of reach
			answer(w, statusCodeOf(err), err.Error())
			return
		}
		panic(http.ErrAbortHandler) // so that what was sent cannot pass for all
	}
	h.log.Info("sent a backup", "user", h.userOf(r), "to", r.RemoteAddr)
}

func (h handlers) stagedPlace(w http.ResponseWriter, _ *http.Request) {
	place, err := h.node.StagedPlace()
	if err != nil {
		answer(w, http.StatusConflict, err.Error())
		return
	}
	_ = json.NewEncoder(w).Encode(place) // if it fails, nobody waits for the answer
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

// stageFrom takes a line with the order that the cluster is founded on, and then the backup.
// The order lists all members, and so may be too long for a header.
func (h handlers) stageFrom(r *http.Request, conn *transfer) error {
	from, err := placeIn(r)
	if err != nil {
		return err
	}
	body := bufio.NewReaderSize(conn.in, maxOrderSize)
	conn.in = body
	if err := conn.extend(conn.control.SetReadDeadline); err != nil {
		return err
	}
	line, err := body.ReadSlice('\n')
	if err != nil {
		return fmt.Errorf("malformed order: %w", err)
	}
	founding := bytes.Clone(line)

	var start bytes.Buffer
	file, err := backup.NewReader(io.TeeReader(conn, &start))
	if err != nil {
		return err
	}
	first, err := ParseStaging(h.node, founding, file.Header)
	if err != nil {
		return err
	}
	conn.in = io.MultiReader(&start, conn.in) // The store reads the header again.
	return h.node.StageBackup(r.Context(), conn, from, first)
}
