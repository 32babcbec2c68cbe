package witnessrelay

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"
)

const (
	// retryInterval is short against the block interval, so that a new process soon has the view.
	retryInterval = 50 * time.Millisecond
	// pollInterval is how often a session looks for a new relay process, and waits for that answer.
	pollInterval = time.Second
	// requestWaitMax is less than the 60 s after which common proxies give up.
	requestWaitMax = 30 * time.Second
	// answerMargin ends the relay's wait before the deadline, so that its answer says what is missing.
	answerMargin = 100 * time.Millisecond
)

// Session remembers what the validator has said and read, and gives it to each new relay process,
// also to one with an empty disk. It is safe for concurrent use.
//
// Each method retries until it succeeds, fails permanently, or its context ends. In the last case
// the error wraps the context's error and the last failure, and an update is still delivered in the
// background. A rollback ends the calls in progress with [ErrStaleEpoch].
type Session struct {
	client *Client
	// Reads and publishes wait for the inputs (rosters, view and headers), and never for the
	// results (verdicts and finality).
	inputs, results *queue

	mu sync.Mutex
	state
	// targetCtx ends with the current target, epochCtx at the next rollback, and lifetime at Close.
	targetCtx, epochCtx, lifetime    context.Context
	endTarget, endEpoch, endLifetime context.CancelCauseFunc
}

// NewSession starts a session with view. A validator that restarts also passes its unfinalized
// headers, oldest first, with the roots that it has persisted. The relay need not be running.
func NewSession(client *Client, view View, headers ...Header) (*Session, error) {
	s := &Session{client: client, state: newState(), inputs: newQueue(), results: newQueue()}
	if err := s.mergeView(view, headers); err != nil {
		return nil, err
	}
	s.lifetime, s.endLifetime = context.WithCancelCause(context.Background())
	s.startEpoch()
	go s.pollRelay()
	go s.deliverInBackground()
	return s, nil
}

// Close ends all calls and the delivery in the background. See also [Session.Synchronize].
func (s *Session) Close() {
	s.endLifetime(ErrClosed)
	s.client.transport.CloseIdleConnections()
}

// PutChain merges view, which needs only the epoch and the new turns, and then posts headers.
//
// A higher epoch is a rollback, and takes effect even while the relay is down: it replaces the
// whole view, and discards the headers above its finality.
func (s *Session) PutChain(ctx context.Context, view View, headers ...Header) error {
	return s.runCall(ctx, inputsStored, func() error {
		epoch := s.view.Epoch
		if err := s.mergeView(view, headers); err != nil {
			return err
		}
		if view.Epoch > epoch {
			s.endEpoch(newStaleEpochError(epoch, view.Epoch))
			s.startEpoch()
		}
		return nil
	}, nil)
}

// PostHeaders posts headers, oldest first, which lets the relay deliver their witnesses.
func (s *Session) PostHeaders(ctx context.Context, headers ...Header) error {
	return s.runCall(ctx, inputsApplied, func() error { return s.addHeaders(headers, s.newSequence()) }, nil)
}

// PutRoster supplies a roster, in the JSON of PUT /v1/roster.
func (s *Session) PutRoster(ctx context.Context, roster json.RawMessage) error {
	var entry *rosterEntry
	return s.runCall(ctx, inputsStored,
		func() (err error) { entry, err = s.addRoster(roster); return err },
		func(context.Context, target) error {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.takeAnswer(&entry.delivery)
		})
}

// WaitForWitness returns the whole witness of block. Post the block's header first.
//
// The witness is stored in buffer if its capacity suffices, so passing the Bytes of the previous
// witness avoids an allocation. buffer may be nil. After it has returned a root for a block and its
// producer, any other root is [ErrWitnessConflict].
func (s *Session) WaitForWitness(ctx context.Context, block Block, buffer []byte) (Witness, error) {
	var witness Witness
	err := s.runCall(ctx, inputsApplied, nil, func(ctx context.Context, to target) (err error) {
		var producer PublicKey
		if witness, producer, err = s.client.readWitness(ctx, to.instance, block, computeWait(ctx), buffer); err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.recordRead(to, Header{block, producer, witness.Root})
	})
	if err != nil {
		return Witness{}, err
	}
	return witness, nil
}

// PublishWitness signs and publishes witness, and returns when it is on the relay's disk. If the
// session has a turn for the height, only its producer signs. A block is signed once, so repeat a
// call that has failed only with the same bytes.
func (s *Session) PublishWitness(ctx context.Context, block Block, witness []byte) (Commitment, error) {
	var commitment Commitment
	err := s.runCall(ctx, inputsApplied, nil, func(ctx context.Context, to target) (err error) {
		query := fmt.Sprintf("?epoch=%d", to.epoch)
		s.mu.Lock()
		s.countPublish(block, 1)
		if producer := s.view.findProducer(block.Height); producer != (PublicKey{}) {
			query += "&producer=" + producer.String()
			// A relay that has lost its records would sign any bytes.
			if root := s.findRoot(block, producer); root != (Hash{}) {
				query += "&witness_root=" + root.String()
			}
		}
		s.mu.Unlock()
		commitment, err = s.client.publishWitness(ctx, to.instance, block, query, witness)
		s.mu.Lock()
		defer s.mu.Unlock()
		if err == nil {
			return s.recordRoot(to, commitment.Header)
		}
		if refusal := asAPIError(err); refusal != nil && (refusal.Signed == nil || !*refusal.Signed) {
			s.countPublish(block, -1)
		}
		return err
	})
	// The relay's answer does not cover an attempt that it has yet to see, or has forgotten.
	if refusal := asAPIError(err); refusal != nil && refusal.Signed != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		*refusal.Signed = *refusal.Signed || s.publishCounts[block].value > 0
	}
	return commitment, err
}

// PostVerdict reports the result of executing witness, of which it uses only Block and Root. It
// fails if the relay lacks that commitment for 30 s.
func (s *Session) PostVerdict(ctx context.Context, witness Witness, verdict Verdict) error {
	var entry *verdictEntry
	return s.runCall(ctx, inputsApplied,
		func() error { entry = s.addVerdict(witness, verdict); return nil },
		s.deliverResults(func() error { return s.takeAnswer(&entry.delivery) }))
}

// PutFinalized declares that the validator needs no witness up to height. The relay gets it after
// the invalid verdicts up to that height.
func (s *Session) PutFinalized(ctx context.Context, height uint64) error {
	return s.runCall(ctx, inputsApplied,
		func() error { return s.addFinality(height) },
		s.deliverResults(func() error { return s.checkFinalityStored(height) }))
}

// Synchronize returns when the running relay process has stored every update. Call it before Close if
// the context of an update has ended. It fails once for each such roster or invalid verdict that
// the relay has rejected.
func (s *Session) Synchronize(ctx context.Context) error {
	var height uint64
	return s.runCall(ctx, inputsConfirmed,
		func() error { height = s.finality.Height; return nil },
		s.deliverResults(func() error { return cmp.Or(s.takeError(), s.checkFinalityStored(height)) }))
}

// pollRelay gives the state to a new process while the validator makes no call: a relay that has
// lost its disk helps no peer until it has the view. The probe waits for no other request, and ends
// each one that a former process has left silent.
func (s *Session) pollRelay() {
	for ticks := time.Tick(pollInterval); ; {
		select {
		case <-s.lifetime.Done():
			return
		case <-ticks:
		}
		s.mu.Lock()
		to := s.current
		s.mu.Unlock()
		ctx, cancel := context.WithTimeout(s.lifetime, pollInterval)
		s.followInstance(to, s.client.callInstance(ctx, to.instance, "", http.MethodGet, "/healthz", nil, nil))
		cancel()
	}
}

// deliverInBackground sends what no call has delivered, and at once what a new process lacks.
func (s *Session) deliverInBackground() {
	for s.lifetime.Err() == nil {
		s.mu.Lock()
		targetCtx := s.targetCtx
		s.mu.Unlock()
		_ = sleep(targetCtx, pollInterval)
		// A failure is left to the next delivery, and the validator's next call reports it.
		_ = s.runCall(s.lifetime, inputsApplied, nil, s.deliverResults(func() error { return nil }))
	}
}

func (s *Session) startEpoch() {
	s.epochCtx, s.endEpoch = context.WithCancelCause(s.lifetime)
	s.targetCtx, s.endTarget = context.WithCancelCause(s.epochCtx)
}

// followInstance replaces previous, if that is still the target and err names another process.
func (s *Session) followInstance(previous target, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, errInstanceChanged) && asAPIError(err).instance != "" && previous == s.current {
		s.replaceInstance(asAPIError(err).instance)
		s.endTarget(nil)
		s.targetCtx, s.endTarget = context.WithCancelCause(s.epochCtx)
	}
}

// runCall applies update to the state. It then repeats the delivery of the inputs, and attempt.
// Both functions may be nil.
func (s *Session) runCall(ctx context.Context, level inputLevel, update func() error, attempt func(context.Context, target) error) error {
	s.mu.Lock()
	err := context.Cause(s.lifetime)
	if err == nil && update != nil {
		err = update()
	}
	epochCtx := s.epochCtx
	s.mu.Unlock()
	if err != nil {
		return err
	}
	var lastErr error
	for {
		s.mu.Lock()
		to, targetCtx, err := s.current, s.targetCtx, context.Cause(epochCtx)
		s.mu.Unlock()
		switch {
		case err != nil:
			return err
		case ctx.Err() != nil && lastErr != nil:
			return fmt.Errorf("%w: %w", ctx.Err(), lastErr)
		case ctx.Err() != nil:
			return ctx.Err()
		}
		err = runAttempt(ctx, targetCtx, func(ctx context.Context) error {
			if err := s.sendInputs(ctx, to, level); err != nil || attempt == nil {
				return err
			}
			return attempt(ctx, to)
		})
		switch {
		case err == nil:
			return nil
		case errors.Is(err, errInstanceChanged):
			s.followInstance(to, err)
		case IsRetryable(err):
			lastErr = err
			_ = sleep(ctx, retryInterval)
		default:
			return err
		}
	}
}

// runAttempt returns errTargetChanged if ctx or targetCtx has ended attempt.
func runAttempt(ctx, targetCtx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(targetCtx, cancel)()
	if err := attempt(ctx); err == nil || err != ctx.Err() {
		return err
	}
	return errTargetChanged
}

// computeWait returns how long the relay may wait for a witness.
func computeWait(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(requestWaitMax, max(0, time.Until(deadline)-answerMargin))
	}
	return requestWaitMax
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
