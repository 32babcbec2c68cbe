package witnessrelay

import (
	"cmp"
	"net/http"
	"slices"
	"sort"
)

// The relay's limits.
const (
	epochMax     = 1<<53 - 1
	turnCountMax = 65_536
	// finalHeightCount is three days of heights, whose turns a relay needs to serve its peers.
	finalHeightCount = 131_072
)

// merge returns v with update, by the rules of PUT /v1/chain. The turns of v and of the result are
// disjoint and ascending.
func (v View) merge(update View) (View, error) {
	switch {
	case update.Epoch > epochMax:
		return v, newAPIError(http.StatusBadRequest, ErrInvalidRequest,
			"epoch %d is above the limit of %d", update.Epoch, uint64(epochMax))
	case update.Epoch < v.Epoch:
		return v, newStaleEpochError(update.Epoch, v.Epoch)
	case update.Epoch > v.Epoch:
		v = View{Epoch: update.Epoch}
	}
	turns := append([]Turn{}, v.Turns...)
	for _, turn := range update.Turns {
		var err error
		if turns, err = insertTurn(turns, turn); err != nil {
			return v, err
		}
	}
	if err := checkFinality(turns, update.FinalizedHeight); err != nil {
		return v, err
	}
	v.FinalizedHeight = max(v.FinalizedHeight, update.FinalizedHeight)
	v.RosterVersion = max(v.RosterVersion, update.RosterVersion)
	retainedHeight := max(v.FinalizedHeight, finalHeightCount) - finalHeightCount
	firstIndex := max(searchTurn(turns, retainedHeight), len(turns)-turnCountMax)
	if firstIndex > searchTurn(turns, v.FinalizedHeight) {
		return v, newAPIError(http.StatusBadRequest, ErrInvalidRequest,
			"the schedule has more than %d turns that are not final", turnCountMax)
	}
	v.Turns = turns[firstIndex:]
	return v, nil
}

// findProducer returns the producer of height, or zero.
func (v View) findProducer(height uint64) PublicKey {
	if index := searchTurn(v.Turns, height); index < len(v.Turns) && v.Turns[index].FirstHeight <= height {
		return v.Turns[index].Producer
	}
	return PublicKey{}
}

// searchTurn returns the index of the first turn that ends at height or later.
func searchTurn(turns []Turn, height uint64) int {
	return sort.Search(len(turns), func(index int) bool { return turns[index].LastHeight >= height })
}

// insertTurn gives added the heights that have a lower version or none. It modifies turns.
func insertTurn(turns []Turn, added Turn) ([]Turn, error) {
	if added.FirstHeight > added.LastHeight {
		return nil, newAPIError(http.StatusBadRequest, ErrInvalidRequest,
			"first_height %d is above last_height %d", added.FirstHeight, added.LastHeight)
	}
	if err := checkProducer(added.Producer, added.FirstHeight); err != nil {
		return nil, err
	}
	var parts []Turn
	appendPart := func(turn Turn, firstHeight, lastHeight uint64) {
		if last := len(parts) - 1; last >= 0 && parts[last].Producer == turn.Producer && parts[last].Version == turn.Version {
			parts[last].LastHeight = lastHeight
		} else {
			parts = append(parts, Turn{firstHeight, lastHeight, turn.Producer, turn.Version})
		}
	}
	start := searchTurn(turns, added.FirstHeight)
	end, nextHeight := start, added.FirstHeight
	for ; end < len(turns) && turns[end].FirstHeight <= added.LastHeight; end++ {
		old := turns[end]
		if old.FirstHeight < nextHeight {
			appendPart(old, old.FirstHeight, nextHeight-1)
		} else if old.FirstHeight > nextHeight {
			appendPart(added, nextHeight, old.FirstHeight-1)
		}
		firstHeight, lastHeight := max(old.FirstHeight, nextHeight), min(old.LastHeight, added.LastHeight)
		switch {
		case added.Version > old.Version:
			appendPart(added, firstHeight, lastHeight)
		case added.Version < old.Version || added.Producer == old.Producer:
			appendPart(old, firstHeight, lastHeight)
		default:
			return nil, newAPIError(http.StatusConflict, ErrScheduleConflict,
				"version %d names two producers for height %d", added.Version, firstHeight)
		}
		if old.LastHeight > lastHeight {
			appendPart(old, lastHeight+1, old.LastHeight)
		}
		nextHeight = lastHeight + 1
	}
	if end == start || turns[end-1].LastHeight < added.LastHeight {
		appendPart(added, nextHeight, added.LastHeight)
	}
	return slices.Replace(turns, start, end, parts...), nil
}

// checkProducer refuses a field that was left at its zero value, with which no witness would match.
func checkProducer(producer PublicKey, height uint64) error {
	if producer == (PublicKey{}) {
		return newAPIError(http.StatusBadRequest, ErrInvalidRequest, "the producer of height %d is missing", height)
	}
	return nil
}

func checkHeaders(headers []Header) (err error) {
	for _, header := range headers {
		err = cmp.Or(err, checkProducer(header.Producer, header.Height))
	}
	return err
}

func checkFinality(turns []Turn, height uint64) error {
	if height > 0 && searchTurn(turns, height) == len(turns) {
		return newAPIError(http.StatusConflict, ErrFinalityAboveSchedule,
			"finalized_height %d is above the session's last turn", height)
	}
	return nil
}

func newStaleEpochError(epoch, sessionEpoch uint64) error {
	err := newAPIError(http.StatusConflict, ErrStaleEpoch, "epoch %d is below the session's epoch %d", epoch, sessionEpoch)
	err.Epoch = sessionEpoch
	return err
}
