package witnessrelay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

const (
	// verdictTimeout bounds the wait for a verdict, because a relay may never get its commitment.
	verdictTimeout = 30 * time.Second
	// batchHeaderCount headers are about 250 KiB.
	batchHeaderCount = 1024
	// viewHeaderCount is every header that a session retains, and within the relay's limit for a view.
	viewHeaderCount = blockCountMax + excessCountMax
)

// queue lets one goroutine at a time send requests, and numbers them for Request-Sequence.
type queue struct {
	lock           chan struct{}
	id, lastNumber uint64
}

func newQueue() *queue { return &queue{lock: make(chan struct{}, 1), id: rand.Uint64()} }

// inputLevel says how far a call needs the inputs.
type inputLevel int

const (
	// inputsApplied suffices for a read, so a 507 is no failure.
	inputsApplied inputLevel = iota
	// inputsStored sends an input again after a 507.
	inputsStored
	// inputsConfirmed always sends the view. Its answer confirms the process, the token and each write.
	inputsConfirmed
)

// sendInputs sends the rosters, the view and the headers that the relay lacks. Every request names
// the process that it is meant for, so a delivery with nothing to send makes none.
func (s *Session) sendInputs(ctx context.Context, to target, level inputLevel) error {
	if err := acquireLock(ctx, s.inputs.lock); err != nil {
		return err
	}
	defer func() { <-s.inputs.lock }()
	s.mu.Lock()
	defer s.mu.Unlock()
	if to != s.current {
		return errTargetChanged
	}
	isPending := func(entry *delivery) bool {
		return entry.isDue(to.generation) || (level >= inputsStored && entry.isUnwritten())
	}
	for _, roster := range slices.Clone(s.rosters) {
		if isPending(&roster.delivery) {
			if err := s.sendEntry(ctx, s.inputs, to, &roster.delivery, http.MethodPut, "/v1/roster", roster.content); err != nil {
				return err
			}
			if roster.isRejected() && slices.Contains(s.rosters, roster) {
				s.unreported[&roster.delivery] = true
			}
		}
	}

	entries, viewDelivery := s.listDueHeaders(), s.viewDelivery
	if level == inputsConfirmed || isPending(viewDelivery) {
		view := s.view
		view.RosterVersion = max(view.RosterVersion, s.client.getRosterVersion())
		if blame := s.findBlame(view.FinalizedHeight); blame != nil {
			view.FinalizedHeight = max(blame.block.Height, 1) - 1
		}
		// A relay that has lost its disk needs the roots before it can accept a witness.
		batch := entries[:min(len(entries), viewHeaderCount)]
		body := struct {
			View
			Headers []Header `json:"headers,omitempty"`
		}{view, s.buildHeaders(batch)}
		if err := s.sendRequiredEntry(ctx, to, viewDelivery, http.MethodPut, "/v1/chain", body); err != nil {
			return err
		}
		s.markHeadersSent(batch)
		entries = entries[len(batch):]
	}
	for batch := range slices.Chunk(entries, batchHeaderCount) {
		path := fmt.Sprintf("/v1/headers?epoch=%d", to.epoch)
		if err := s.sendRequiredEntry(ctx, to, &delivery{}, http.MethodPost, path, s.buildHeaders(batch)); err != nil {
			return err
		}
		s.markHeadersSent(batch)
	}
	if level >= inputsStored {
		return viewDelivery.refusal
	}
	return nil
}

func (s *Session) buildHeaders(entries []*headerEntry) (headers []Header) {
	for _, entry := range entries {
		headers = append(headers, s.buildHeader(entry.Header))
	}
	return headers
}

// deliverResults returns an attempt that sends the results, and then calls getAnswer with s.mu held.
func (s *Session) deliverResults(getAnswer func() error) func(context.Context, target) error {
	return func(ctx context.Context, to target) error {
		if err := acquireLock(ctx, s.results.lock); err != nil {
			return err
		}
		defer func() { <-s.results.lock }()
		s.mu.Lock()
		defer s.mu.Unlock()
		if err := s.sendResults(ctx, to); err != nil {
			return err
		}
		return getAnswer()
	}
}

// sendResults sends the verdicts that the relay lacks, and then the finality.
func (s *Session) sendResults(ctx context.Context, to target) error {
	if to != s.current {
		return errTargetChanged
	}
	// A verdict that is added from here on has a higher sequence, so this finality does not prune it.
	finality := s.finality
	for _, verdict := range s.listPendingVerdicts() {
		if s.verdicts[verdict.getKey()] == verdict {
			if err := s.sendVerdict(ctx, to, verdict); err != nil {
				return err
			}
		}
	}
	if finality.Height == 0 || !(finality.isDue(to.generation) || finality.isUnwritten()) {
		return nil
	}
	if s.hasDueInputs(finality) {
		return errTargetChanged
	}
	if blame := s.findBlame(finality.Height); blame != nil {
		if finality.refusal, finality.sentGeneration = blame.refusal, 0; blame.refusal == nil {
			return errTargetChanged
		}
		return nil
	}
	path := fmt.Sprintf("/v1/finalized?epoch=%d", to.epoch)
	err := s.sendEntry(ctx, s.results, to, &finality.delivery, http.MethodPut, path, finality)
	if err == nil && finality.refusal == nil {
		s.storedFinality = *finality
		s.pruneFinalized(finality)
	}
	return err
}

func (s *Session) sendVerdict(ctx context.Context, to target, verdict *verdictEntry) error {
	path, wasOverdue := formatWitnessPath(verdict.block)+"/verdict", verdict.isOverdue
	if err := s.sendEntry(ctx, s.results, to, &verdict.delivery, http.MethodPost, path, verdict); err != nil {
		return err
	}
	verdict.isOverdue = false
	if refusal := asAPIError(verdict.refusal); refusal != nil && refusal.StatusCode == http.StatusConflict {
		if verdict.conflictTime.IsZero() {
			verdict.conflictTime = time.Now()
		}
		verdict.isOverdue = time.Since(verdict.conflictTime) >= verdictTimeout
	}
	isGivenUp := (verdict.isRejected() || verdict.isOverdue) && !wasOverdue
	if isGivenUp && verdict.Result == VerdictInvalid && s.verdicts[verdict.getKey()] == verdict {
		s.unreported[&verdict.delivery] = true
	}
	return nil
}

// sendRequiredEntry is like sendEntry, for an input without which no call can proceed.
func (s *Session) sendRequiredEntry(ctx context.Context, to target, entry *delivery, method, path string, body any) error {
	err := s.sendEntry(ctx, s.inputs, to, entry, method, path, body)
	if err == nil && !entry.isUnwritten() {
		err, entry.refusal = entry.refusal, nil
	}
	return err
}

// sendEntry releases s.mu during one request, and records the relay's answer in entry. It returns only
// an error that is not about entry.
func (s *Session) sendEntry(ctx context.Context, q *queue, to target, entry *delivery, method, path string, body any) error {
	q.lastNumber++
	s.mu.Unlock()
	err := s.client.callInstance(ctx, to.instance, fmt.Sprintf("%d/%d", q.id, q.lastNumber), method, path, body, nil)
	s.mu.Lock()
	switch {
	case to != s.current:
		return errTargetChanged
	case err == nil, errors.Is(err, errStorageFailed):
		entry.sentGeneration = to.generation
	case asAPIError(err) == nil, errors.Is(err, ErrUnauthorized), errors.Is(err, ErrForbidden), errors.Is(err, errInstanceChanged):
		return err
	case entry.sentGeneration == to.generation:
		entry.sentGeneration = 0
	}
	entry.refusal = err
	return nil
}

// errTargetChanged repeats an attempt at once.
var errTargetChanged = newAPIError(http.StatusPreconditionFailed, errInstanceChanged, "the session changed during the call")

func acquireLock(ctx context.Context, lock chan<- struct{}) error {
	select {
	case lock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
