package witnessrelay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"
)

const (
	// blockCountMax bounds the headers, roots and verdicts: three days of blocks. The oldest are dropped.
	blockCountMax = 131_072
	// rosterCountMax exceeds the number of rosters that a relay keeps.
	rosterCountMax = 16
)

// target is one relay process in one epoch.
type target struct {
	instance string
	epoch    uint64
	// generation rises with each new process and epoch, which then lacks every entry.
	generation uint64
}

// delivery is the progress of one entry. An entry that changes is replaced, so that the answer to a
// request in progress marks only what that request has sent.
type delivery struct {
	sequence       uint64 // The order of the validator's calls.
	sentGeneration uint64
	refusal        error // The latest answer, if that was an error.
}

func (d *delivery) isRejected() bool { return d.refusal != nil && !IsRetryable(d.refusal) }

// isDue reports whether the relay of generation still has to get the entry.
func (d *delivery) isDue(generation uint64) bool {
	return d.sentGeneration != generation && !d.isRejected()
}

// getAnswer returns the refusal, unless only a retry of an obsolete entry could end it.
func (d *delivery) getAnswer(isRetained bool) error {
	if isRetained || d.isRejected() {
		return d.refusal
	}
	return nil
}

type headerEntry struct {
	delivery
	Header
}

type rosterEntry struct {
	delivery
	content         json.RawMessage
	Version         uint64 `json:"version"`
	EffectiveHeight uint64 `json:"effective_height"`
}

type verdictEntry struct {
	delivery
	block        Block
	conflictTime time.Time // Of the current process's first retryable 409.
	Result       Verdict   `json:"result"`
	WitnessRoot  Hash      `json:"witness_root,omitzero"`
}

type finalityEntry struct {
	delivery
	Height uint64 `json:"height"`
}

// rootKey has the producer, because a failover can give a block a second witness.
type rootKey struct {
	block    Block
	producer PublicKey
}

// state is what the validator has said and read, and which part of it the relay lacks.
type state struct {
	current      target
	lastSequence uint64

	view         View
	viewDelivery *delivery
	rosters      []*rosterEntry
	headers      []*headerEntry // In the order of the calls: the relay takes the last one as the tip.
	verdicts     []*verdictEntry
	finality     *finalityEntry
	// Neither finality nor a rollback removes a root.
	roots     map[rootKey]Hash
	rootOrder []rootKey
	// blameErr is why an invalid verdict was discarded, until a call has returned it.
	blameErr error
}

func newState() state {
	// No process has this instance, so the first request is answered with the actual one.
	current := target{instance: "unknown", generation: 1}
	return state{current: current, finality: &finalityEntry{}, roots: map[rootKey]Hash{}}
}

func (s *state) newDelivery() delivery {
	s.lastSequence++
	return delivery{sequence: s.lastSequence}
}

// replaceInstance ignores an empty instance, and an answer to an earlier target.
func (s *state) replaceInstance(previous target, instance string) {
	if instance != "" && previous == s.current {
		s.current.instance = instance
		s.current.generation++
		for _, verdict := range s.verdicts {
			verdict.conflictTime = time.Time{}
		}
	}
}

func (s *state) mergeView(update View, headers []Header) error {
	view, err := s.view.merge(update)
	if err = cmp.Or(err, checkHeaders(headers)); err != nil {
		return err
	}
	if view.Epoch > s.current.epoch {
		s.current.epoch = view.Epoch
		s.current.generation++
		s.finality = &finalityEntry{}
		s.headers = slices.DeleteFunc(s.headers, func(h *headerEntry) bool { return h.Height > view.FinalizedHeight })
	}
	s.view, s.viewDelivery = view, &delivery{}
	return cmp.Or(s.addFinality(view.FinalizedHeight), s.addHeaders(headers))
}

func (s *state) addFinality(height uint64) error {
	if err := checkFinality(s.view.Turns, height); err != nil {
		return err
	}
	if height > s.finality.Height || s.finality.isRejected() {
		s.view.FinalizedHeight = max(s.view.FinalizedHeight, height)
		s.finality = &finalityEntry{s.newDelivery(), s.view.FinalizedHeight}
	}
	return nil
}

func (s *state) addHeaders(headers []Header) error {
	if err := checkHeaders(headers); err != nil {
		return err
	}
	latest := make(map[Block]uint64, len(headers))
	for _, header := range headers {
		if header.WitnessRoot != (Hash{}) {
			s.setRoot(rootKey{header.Block, header.Producer}, header.WitnessRoot)
		}
		s.headers = append(s.headers, &headerEntry{s.newDelivery(), header})
		latest[header.Block] = s.lastSequence
	}
	s.headers = slices.DeleteFunc(s.headers, func(h *headerEntry) bool { return h.sequence < latest[h.Block] })
	s.headers = keepLast(s.headers, blockCountMax)
	return nil
}

// addRoster replaces a roster of the same version that no relay has taken.
func (s *state) addRoster(content json.RawMessage) (*rosterEntry, error) {
	entry := &rosterEntry{delivery: s.newDelivery(), content: slices.Clone(content)}
	if err := json.Unmarshal(content, entry); err != nil {
		return nil, fmt.Errorf("invalid roster: %w", err)
	}
	s.rosters = slices.DeleteFunc(s.rosters, func(old *rosterEntry) bool {
		isReplaced := old.Version == entry.Version && old.sentGeneration == 0
		return isReplaced || old.isRejected() || slices.Equal(old.content, content)
	})
	s.rosters = keepLast(append(s.rosters, entry), rosterCountMax)
	return entry, nil
}

// addVerdict replaces an earlier verdict on the same bytes.
func (s *state) addVerdict(witness Witness, verdict Verdict) *verdictEntry {
	entry := &verdictEntry{delivery: s.newDelivery(), block: witness.Block, Result: verdict, WitnessRoot: witness.Root}
	s.verdicts = slices.DeleteFunc(s.verdicts, func(old *verdictEntry) bool {
		return old.block == entry.block && old.WitnessRoot == entry.WitnessRoot
	})
	s.verdicts = keepLast(append(s.verdicts, entry), blockCountMax)
	return entry
}

// findProducer returns the producer that the header of block names, or else the schedule.
func (s *state) findProducer(block Block) PublicKey {
	if index := s.findHeader(block); index >= 0 {
		return s.headers[index].Producer
	}
	return s.view.findProducer(block.Height)
}

func (s *state) findHeader(block Block) int {
	return slices.IndexFunc(s.headers, func(h *headerEntry) bool { return h.Block == block })
}

// findRoot falls back to a root that was read while the block's producer was unknown.
func (s *state) findRoot(block Block, producer PublicKey) Hash {
	return cmp.Or(s.roots[rootKey{block, producer}], s.roots[rootKey{block: block}])
}

func (s *state) setRoot(key rootKey, root Hash) {
	if _, ok := s.roots[key]; !ok {
		if len(s.rootOrder) == blockCountMax {
			delete(s.roots, s.rootOrder[0])
		}
		s.rootOrder = keepLast(append(s.rootOrder, key), blockCountMax)
	}
	s.roots[key] = root
}

// recordRead fails unless witness, which was read from source for producer, may be executed.
func (s *state) recordRead(source target, witness Witness, producer PublicKey) error {
	if s.findProducer(witness.Block) != producer {
		return newAPIError(http.StatusPreconditionFailed, errInstanceChanged, "the block's producer changed during the read")
	}
	return s.recordRoot(source, Header{witness.Block, producer, witness.Root})
}

// recordRoot fails if the block and its producer have another root than the one that source returned,
// or after a rollback.
func (s *state) recordRoot(source target, header Header) error {
	if expected := s.findRoot(header.Block, header.Producer); expected != (Hash{}) && expected != header.WitnessRoot {
		return newAPIError(http.StatusConflict, ErrWitnessConflict,
			"the relay has witness_root %s, but the session has %s", header.WitnessRoot, expected)
	}
	s.setRoot(rootKey{header.Block, header.Producer}, header.WitnessRoot)
	if index := s.findHeader(header.Block); index >= 0 && source != s.current {
		// A new process may have got the header during the request, and so without this root.
		old := s.headers[index]
		s.headers[index] = &headerEntry{delivery{sequence: old.sequence}, old.Header}
	}
	if source.epoch != s.current.epoch {
		return newStaleEpochError(source.epoch, s.current.epoch)
	}
	return nil
}

// findBlame returns the lowest invalid verdict up to height that the relay lacks, or nil. With that
// finality, the relay might never learn whom to blame.
func (s *state) findBlame(height uint64) (lowest *verdictEntry) {
	for _, verdict := range s.verdicts {
		if verdict.Result == VerdictInvalid && verdict.block.Height <= height && verdict.isDue(s.current.generation) {
			lowest, height = verdict, verdict.block.Height
		}
	}
	return lowest
}

// pruneFinalized discards what finality has made obsolete, unless the validator said it later.
func (s *state) pruneFinalized(finality *finalityEntry) {
	s.headers = slices.DeleteFunc(s.headers, func(h *headerEntry) bool {
		return h.sequence < finality.sequence && h.Height <= finality.Height
	})
	s.verdicts = slices.DeleteFunc(s.verdicts, func(v *verdictEntry) bool {
		return v.sequence < finality.sequence && v.block.Height <= finality.Height
	})
	var activeVersion uint64
	for _, roster := range s.rosters {
		if roster.sentGeneration > 0 && roster.EffectiveHeight <= finality.Height {
			activeVersion = max(activeVersion, roster.Version)
		}
	}
	s.rosters = slices.DeleteFunc(s.rosters, func(r *rosterEntry) bool { return r.Version < activeVersion })
}

// takeError returns why an invalid verdict was discarded, or else why an entry is still due.
func (s *state) takeError() (err error) {
	err, s.blameErr = s.blameErr, nil
	for _, roster := range s.rosters {
		if roster.isDue(s.current.generation) {
			err = cmp.Or(err, roster.refusal)
		}
	}
	for _, verdict := range s.verdicts {
		if verdict.isDue(s.current.generation) {
			err = cmp.Or(err, verdict.refusal)
		}
	}
	return cmp.Or(err, s.finality.refusal)
}

func keepLast[T any](items []T, count int) []T { return items[max(0, len(items)-count):] }
