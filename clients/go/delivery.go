package witnessrelay

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// verdictTimeout bounds the retries of a verdict, because a relay may never get its commitment.
const verdictTimeout = 30 * time.Second

// sendInputs sends the rosters, the view and the headers that the relay lacks. Every request names
// the process that it is meant for, so a delivery with nothing to send makes none.
func (s *Session) sendInputs(ctx context.Context, epoch uint64) (target, error) {
	if err := acquireLock(ctx, s.inputLock); err != nil {
		return target{}, err
	}
	defer func() { <-s.inputLock }()
	s.mu.Lock()
	defer s.mu.Unlock()
	to := s.current
	if to.epoch != epoch {
		return to, newStaleEpochError(epoch, to.epoch)
	}
	for _, roster := range slices.Clone(s.rosters) {
		if roster.isDue(to.generation) {
			if err := s.sendEntry(ctx, to, &roster.delivery, http.MethodPut, "/v1/roster", roster.content); err != nil {
				return to, err
			}
		}
	}

	var deliveries []*delivery
	var headers []Header
	for _, entry := range s.headers {
		if entry.isDue(to.generation) {
			deliveries = append(deliveries, &entry.delivery)
			headers = append(headers, Header{entry.Block, entry.Producer, s.findRoot(entry.Block, entry.Producer)})
		}
	}
	var err error
	if s.viewDelivery.isDue(to.generation) {
		deliveries = append(deliveries, s.viewDelivery)
		view := s.view
		view.RosterVersion = max(view.RosterVersion, s.client.getRosterVersion())
		if blame := s.findBlame(view.FinalizedHeight); blame != nil {
			view.FinalizedHeight = max(blame.block.Height, 1) - 1
		}
		// A relay that has lost its disk needs the roots before it can accept a witness.
		err = s.sendUnlocked(ctx, to, http.MethodPut, "/v1/chain", struct {
			View
			Headers []Header `json:"headers,omitempty"`
		}{view, headers})
	} else if len(headers) > 0 {
		err = s.sendUnlocked(ctx, to, http.MethodPost, fmt.Sprintf("/v1/headers?epoch=%d", epoch), headers)
	}
	if err == nil {
		for _, entry := range deliveries {
			entry.sentGeneration = to.generation
		}
	}
	return to, err
}

// deliverResults returns an attempt that sends the results, and then calls getAnswer with s.mu held.
func (s *Session) deliverResults(getAnswer func() error) func(context.Context, target) error {
	return func(ctx context.Context, to target) error {
		if err := acquireLock(ctx, s.resultLock); err != nil {
			return err
		}
		defer func() { <-s.resultLock }()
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
	for _, verdict := range slices.Clone(s.verdicts) {
		if verdict.isDue(to.generation) {
			if err := s.sendVerdict(ctx, to, verdict); err != nil {
				return err
			}
		}
	}
	if finality.Height == 0 || !finality.isDue(to.generation) {
		return nil
	}
	if blame := s.findBlame(finality.Height); blame != nil {
		if finality.refusal = blame.refusal; blame.refusal == nil {
			return errTargetChanged
		}
		return nil
	}
	path := fmt.Sprintf("/v1/finalized?epoch=%d", to.epoch)
	err := s.sendEntry(ctx, to, &finality.delivery, http.MethodPut, path, finality)
	if err == nil && finality.refusal == nil {
		s.pruneFinalized(finality)
	}
	return err
}

func (s *Session) sendVerdict(ctx context.Context, to target, verdict *verdictEntry) error {
	path := formatWitnessPath(verdict.block) + "/verdict"
	if err := s.sendEntry(ctx, to, &verdict.delivery, http.MethodPost, path, verdict); err != nil {
		return err
	}
	if refusal := asAPIError(verdict.refusal); refusal != nil && refusal.StatusCode == http.StatusConflict {
		if verdict.conflictTime.IsZero() {
			verdict.conflictTime = time.Now()
		}
		refusal.Retryable = refusal.Retryable && time.Since(verdict.conflictTime) < verdictTimeout
	}
	if verdict.isRejected() && verdict.Result == VerdictInvalid && verdict.sentGeneration == 0 {
		s.blameErr = verdict.refusal
	}
	return nil
}

// sendEntry records the relay's answer in entry. It returns only an error that is not about entry.
func (s *Session) sendEntry(ctx context.Context, to target, entry *delivery, method, path string, body any) error {
	err := s.sendUnlocked(ctx, to, method, path, body)
	switch {
	case err == nil:
		entry.sentGeneration = to.generation
	case asAPIError(err) == nil, errors.Is(err, ErrUnauthorized), errors.Is(err, ErrForbidden), errors.Is(err, errInstanceChanged):
		return err
	}
	entry.refusal = err
	return nil
}

// errTargetChanged repeats an attempt at once.
var errTargetChanged = newAPIError(http.StatusPreconditionFailed, errInstanceChanged, "the session changed during the call")

// sendUnlocked releases s.mu during one request. It fails if the target has changed meanwhile.
func (s *Session) sendUnlocked(ctx context.Context, to target, method, path string, body any) error {
	s.mu.Unlock()
	err := s.client.callInstance(ctx, to.instance, method, path, body, nil)
	s.mu.Lock()
	switch {
	case to != s.current:
		return errTargetChanged
	case errors.Is(err, errStorageFailed):
		// The process has applied the update, and retries the write for as long as it runs.
		return nil
	}
	return err
}

func acquireLock(ctx context.Context, lock chan<- struct{}) error {
	select {
	case lock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
