package witnessrelay

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"
)

const (
	// blockCountMax bounds the roots, and the delivered headers and verdicts: three days of blocks.
	blockCountMax = 131_072
	// excessCountMax more are dropped together, because that takes a pass over all.
	excessCountMax = 4096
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
	sentGeneration uint64 // Of the latest process that has applied it.
	refusal        error  // The latest answer, if that was an error.
	// The current process has lacked a verdict's commitment for too long, so no call waits for it.
	isOverdue bool
	// replacement is the later entry whose answer the calls of this one return.
	replacement *delivery
}

// replace makes the calls that wait for old depend on d, Synchronize included.
func (d *delivery) replace(old *delivery, generation uint64) {
	if old.isDue(generation) || old.isUnwritten() {
		old.replacement, d.refusal = d, errTargetChanged
	}
}

func (d *delivery) isRejected() bool { return d.refusal != nil && !IsRetryable(d.refusal) }

// isDue reports whether the relay of generation still has to get the entry.
func (d *delivery) isDue(generation uint64) bool {
	return d.sentGeneration != generation && !d.isRejected()
}

func (d *delivery) isAwaited(generation uint64) bool { return d.isDue(generation) && !d.isOverdue }

// isUnwritten reports a 507: the process has applied the update, and retries the write while it runs.
func (d *delivery) isUnwritten() bool { return errors.Is(d.refusal, errStorageFailed) }

func (d *delivery) getError() error {
	if refusal := asAPIError(d.refusal); refusal != nil && d.isOverdue {
		permanent := *refusal
		permanent.Retryable = false
		return &permanent
	}
	return d.refusal
}

type headerEntry struct {
	Header
	sequence uint64 // The order of the validator's calls.
	index    uint64 // The order of the headers: the relay takes the last one as the tip.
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

type verdictKey struct {
	block Block
	root  Hash
}

func (v *verdictEntry) getKey() verdictKey { return verdictKey{v.block, v.WitnessRoot} }

type finalityEntry struct {
	delivery
	Height uint64 `json:"height"`
}

// rootKey has the producer, because a failover can give a block a second witness.
type rootKey struct {
	block    Block
	producer PublicKey
}

// record is a value with the time of its last change.
type record[T any] struct {
	value    T
	sequence uint64
}

// openRange is a range that is being read, with the sequence of its call.
type openRange struct{ firstHeight, lastHeight, sequence uint64 }

// state is what the validator has said and read, and which part of it the relay lacks.
type state struct {
	current      target
	lastSequence uint64

	view         View
	viewDelivery *delivery
	rosters      []*rosterEntry
	headers      map[Block]*headerEntry
	dueHeaders   map[Block]*headerEntry // Those of headers that the current target lacks.
	verdicts     map[verdictKey]*verdictEntry
	finality     *finalityEntry
	// storedFinality is the latest one that a relay has confirmed.
	storedFinality finalityEntry
	// Neither finality nor a rollback removes a root.
	roots map[rootKey]record[Hash]
	// publishCounts has the attempts that the relay has not refused without a signature.
	publishCounts map[Block]record[int]
	// unreported has the rosters and invalid verdicts that the relay has not taken, until a call has
	// returned that.
	unreported map[*delivery]bool
	openRanges map[*openRange]bool
}

func newState() state {
	return state{
		// No process has this instance, so the first request is answered with the actual one.
		current:       target{instance: "unknown", generation: 1},
		headers:       map[Block]*headerEntry{},
		dueHeaders:    map[Block]*headerEntry{},
		verdicts:      map[verdictKey]*verdictEntry{},
		finality:      &finalityEntry{},
		roots:         map[rootKey]record[Hash]{},
		publishCounts: map[Block]record[int]{},
		unreported:    map[*delivery]bool{},
		openRanges:    map[*openRange]bool{},
	}
}

func (s *state) newSequence() uint64 {
	s.lastSequence++
	return s.lastSequence
}

func (s *state) newDelivery() delivery { return delivery{sequence: s.newSequence()} }

func (s *state) replaceInstance(instance string) {
	s.current.instance = instance
	s.current.generation++
	s.dueHeaders = maps.Clone(s.headers)
	for _, verdict := range s.verdicts {
		verdict.conflictTime, verdict.isOverdue = time.Time{}, false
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
		maps.DeleteFunc(s.headers, func(block Block, _ *headerEntry) bool { return block.Height > view.FinalizedHeight })
		s.dueHeaders = maps.Clone(s.headers)
	}
	s.view, s.viewDelivery = view, &delivery{}
	return cmp.Or(s.addFinality(view.FinalizedHeight), s.addHeaders(headers, s.newSequence()))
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

// addHeaders adds the headers of the call with sequence.
func (s *state) addHeaders(headers []Header, sequence uint64) error {
	if err := checkHeaders(headers); err != nil {
		return err
	}
	for _, header := range headers {
		if header.WitnessRoot != (Hash{}) {
			s.setRoot(rootKey{header.Block, header.Producer}, header.WitnessRoot)
		}
		s.setHeader(headerEntry{header, sequence, s.newSequence()})
	}
	return nil
}

func (s *state) setHeader(entry headerEntry) {
	s.headers[entry.Block], s.dueHeaders[entry.Block] = &entry, &entry
}

// addRangeHeaders adds those headers that neither their own call nor a later one has added.
func (s *state) addRangeHeaders(headers []Header, sequence uint64) error {
	return s.addHeaders(slices.DeleteFunc(slices.Clone(headers), func(header Header) bool {
		return s.headers[header.Block] != nil && s.headers[header.Block].sequence >= sequence
	}), sequence)
}

func (s *state) listDueHeaders() []*headerEntry {
	return slices.SortedFunc(maps.Values(s.dueHeaders), func(a, b *headerEntry) int { return cmp.Compare(a.index, b.index) })
}

func (s *state) buildHeader(header Header) Header {
	header.WitnessRoot = cmp.Or(s.findRoot(header.Block, header.Producer), header.WitnessRoot)
	return header
}

func (s *state) markHeadersSent(entries []*headerEntry) {
	for _, entry := range entries {
		if s.dueHeaders[entry.Block] == entry {
			delete(s.dueHeaders, entry.Block)
		}
	}
	if len(s.dueHeaders) == 0 {
		// An empty map keeps its memory, and each iteration visits all of that.
		s.dueHeaders = map[Block]*headerEntry{}
		trimItems(s.headers, s.view.FinalizedHeight, func(block Block, entry *headerEntry) trimRank {
			return trimRank{height: block.Height, sequence: entry.index}
		})
	}
}

// addRoster replaces an equal roster, and one of the same version that no relay has taken.
func (s *state) addRoster(content json.RawMessage) (*rosterEntry, error) {
	entry := &rosterEntry{delivery: s.newDelivery(), content: slices.Clone(content)}
	if err := json.Unmarshal(content, entry); err != nil {
		return nil, fmt.Errorf("invalid roster: %w", err)
	}
	var rosters []*rosterEntry
	for index, old := range s.rosters {
		isExcess := index <= len(s.rosters)-rosterCountMax && old.sentGeneration > 0 && !old.isUnwritten()
		if (old.Version == entry.Version && old.sentGeneration == 0) || slices.Equal(old.content, content) {
			delete(s.unreported, &old.delivery)
			entry.replace(&old.delivery, s.current.generation)
		} else if !old.isRejected() && !isExcess {
			rosters = append(rosters, old)
		}
	}
	s.rosters = append(rosters, entry)
	return entry, nil
}

// addVerdict replaces an earlier verdict on the same bytes.
func (s *state) addVerdict(witness Witness, verdict Verdict) *verdictEntry {
	entry := &verdictEntry{delivery: s.newDelivery(), block: witness.Block, Result: verdict, WitnessRoot: witness.Root}
	if old := s.verdicts[entry.getKey()]; old != nil {
		delete(s.unreported, &old.delivery)
		entry.replace(&old.delivery, s.current.generation)
	}
	s.verdicts[entry.getKey()] = entry
	trimItems(s.verdicts, s.view.FinalizedHeight, func(_ verdictKey, it *verdictEntry) trimRank {
		return trimRank{it.block.Height, it.sequence, it.isAwaited(s.current.generation) || it.isUnwritten()}
	})
	return entry
}

// listPendingVerdicts returns those that the relay has not stored, in the order of their calls.
func (s *state) listPendingVerdicts() (verdicts []*verdictEntry) {
	for _, verdict := range s.verdicts {
		if verdict.isDue(s.current.generation) || verdict.isUnwritten() {
			verdicts = append(verdicts, verdict)
		}
	}
	slices.SortFunc(verdicts, func(a, b *verdictEntry) int { return cmp.Compare(a.sequence, b.sequence) })
	return verdicts
}

func (s *state) findRoot(block Block, producer PublicKey) Hash {
	return s.roots[rootKey{block, producer}].value
}

func (s *state) setRoot(key rootKey, root Hash) {
	s.roots[key] = record[Hash]{root, s.newSequence()}
	trimItems(s.roots, s.view.FinalizedHeight, func(key rootKey, it record[Hash]) trimRank {
		return trimRank{height: key.block.Height, sequence: it.sequence}
	})
}

func (s *state) countPublish(block Block, difference int) {
	s.publishCounts[block] = record[int]{max(0, s.publishCounts[block].value+difference), s.newSequence()}
	trimItems(s.publishCounts, s.view.FinalizedHeight, func(block Block, it record[int]) trimRank {
		return trimRank{height: block.Height, sequence: it.sequence}
	})
}

// recordRead is like recordRoot. It also fails if the block's header now names another producer.
func (s *state) recordRead(source target, signed Header) error {
	if header := s.headers[signed.Block]; header != nil && header.Producer != signed.Producer {
		return errProducerMismatch
	}
	return s.recordRoot(source, signed)
}

var errProducerMismatch = &APIError{
	StatusCode: http.StatusNotFound, Code: ErrWitnessNotAvailable, Retryable: true, State: "header_mismatch",
	Message: "the relay has returned the witness of another producer than the block's header names",
}

// recordRoot fails if the block and its producer have another root than the one that source returned,
// or after a rollback.
func (s *state) recordRoot(source target, header Header) error {
	if expected := s.findRoot(header.Block, header.Producer); expected != (Hash{}) && expected != header.WitnessRoot {
		return newAPIError(http.StatusConflict, ErrWitnessConflict,
			"the relay has witness_root %s, but the session has %s", header.WitnessRoot, expected)
	}
	s.setRoot(rootKey{header.Block, header.Producer}, header.WitnessRoot)
	if entry := s.headers[header.Block]; entry != nil && source != s.current {
		// A new process may have got the header during the request, and so without this root.
		s.setHeader(*entry)
	}
	return s.checkEpoch(source.epoch)
}

func (s *state) checkEpoch(epoch uint64) error {
	if epoch != s.current.epoch {
		return newStaleEpochError(epoch, s.current.epoch)
	}
	return nil
}

// hasDueInputs reports whether finality would overtake a turn or a header that was given before it.
func (s *state) hasDueInputs(finality *finalityEntry) bool {
	for _, header := range s.dueHeaders {
		if header.sequence < finality.sequence {
			return true
		}
	}
	return s.viewDelivery.isDue(s.current.generation)
}

// findBlame returns the lowest invalid verdict up to height that the relay lacks, or nil. With that
// finality, the relay might never learn whom to blame.
func (s *state) findBlame(height uint64) (lowest *verdictEntry) {
	for _, verdict := range s.verdicts {
		if verdict.Result == VerdictInvalid && verdict.block.Height <= height && verdict.isAwaited(s.current.generation) {
			lowest, height = verdict, verdict.block.Height
		}
	}
	return lowest
}

// pruneFinalized discards what the stored finality has made obsolete, unless the validator said it
// later, or the relay has yet to get it.
func (s *state) pruneFinalized(finality *finalityEntry) {
	maps.DeleteFunc(s.headers, func(block Block, h *headerEntry) bool {
		return h.sequence < finality.sequence && h.Height <= finality.Height && s.dueHeaders[block] == nil && !s.correctsRange(h)
	})
	maps.DeleteFunc(s.verdicts, func(_ verdictKey, v *verdictEntry) bool {
		return v.sequence < finality.sequence && v.block.Height <= finality.Height && !v.isAwaited(s.current.generation)
	})
	var activeVersion uint64
	for _, roster := range s.rosters {
		if roster.sentGeneration > 0 && roster.EffectiveHeight <= finality.Height {
			activeVersion = max(activeVersion, roster.Version)
		}
	}
	s.rosters = slices.DeleteFunc(s.rosters, func(r *rosterEntry) bool { return r.Version < activeVersion })
}

// correctsRange reports whether an earlier range would add its own header in place of header.
func (s *state) correctsRange(header *headerEntry) bool {
	for it := range s.openRanges {
		if it.sequence < header.sequence && it.firstHeight <= header.Height && header.Height <= it.lastHeight {
			return true
		}
	}
	return false
}

// takeAnswer returns the refusal of a roster or a verdict, or of its replacement. It returns no
// retryable one for an entry that a stored finality has made obsolete.
func (s *state) takeAnswer(entry *delivery) error {
	for entry.replacement != nil && IsRetryable(cmp.Or[error](entry.refusal, errTargetChanged)) {
		entry = entry.replacement
	}
	delete(s.unreported, entry)
	if err := entry.getError(); !IsRetryable(err) || s.isRetained(entry) {
		return err
	}
	return nil
}

func (s *state) isRetained(entry *delivery) bool {
	for _, verdict := range s.verdicts {
		if &verdict.delivery == entry {
			return true
		}
	}
	return slices.ContainsFunc(s.rosters, func(it *rosterEntry) bool { return &it.delivery == entry })
}

// checkFinalityStored fails unless the current process has stored a finality of at least height.
func (s *state) checkFinalityStored(height uint64) error {
	if height == 0 || (s.storedFinality.sentGeneration == s.current.generation && s.storedFinality.Height >= height) {
		return nil
	}
	return cmp.Or[error](s.finality.refusal, errTargetChanged)
}

// takeError returns why the relay has not taken an entry, once for each, or else why one is still pending.
func (s *state) takeError() (err error) {
	for entry := range s.unreported {
		delete(s.unreported, entry)
		if refusal := entry.getError(); refusal != nil && !IsRetryable(refusal) {
			return refusal
		}
	}
	addRefusal := func(entry *delivery) {
		if entry.isAwaited(s.current.generation) || entry.isUnwritten() {
			err = cmp.Or(err, entry.refusal)
		}
	}
	for _, roster := range s.rosters {
		addRefusal(&roster.delivery)
	}
	for _, verdict := range s.listPendingVerdicts() {
		addRefusal(&verdict.delivery)
	}
	return err
}

// trimRank is what trimItems needs to know of an item.
type trimRank struct {
	height, sequence uint64
	isPending        bool
}

// trimItems drops the oldest items beyond blockCountMax, first those up to finalizedHeight, and no
// pending one.
func trimItems[K comparable, V any](items map[K]V, finalizedHeight uint64, getRank func(K, V) trimRank) {
	if len(items) < blockCountMax+excessCountMax {
		return
	}
	var candidates []record[K]
	for key, item := range items {
		if rank := getRank(key, item); !rank.isPending {
			if rank.height > finalizedHeight {
				rank.sequence |= 1 << 63
			}
			candidates = append(candidates, record[K]{key, rank.sequence})
		}
	}
	slices.SortFunc(candidates, func(a, b record[K]) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, candidate := range candidates[:min(len(candidates), len(items)-blockCountMax)] {
		delete(items, candidate.value)
	}
}
