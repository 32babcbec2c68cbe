package witnessrelay

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
)

func TestMergeKeepsTheHighestVersionOfEachHeight(t *testing.T) {
	const heightCount = 24
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 2000 {
		// Half of the rounds reach the highest height, whose successor overflows.
		offset := uint64(round%2) * (math.MaxUint64 - heightCount + 1)
		var view View
		var expected [heightCount]Turn
		for range 8 {
			first := random.Uint64N(heightCount)
			last := first + random.Uint64N(heightCount-first)
			added := Turn{offset + first, offset + last, PublicKey{byte(1 + random.IntN(2))}, 1 + random.Uint64N(6)}
			updated, isConflict := expected, false
			for index := first; index <= last; index++ {
				old := expected[index]
				isConflict = isConflict || (old.Version == added.Version && old.Producer != added.Producer)
				if added.Version > old.Version {
					updated[index] = added
				}
			}
			merged, err := view.merge(View{Turns: []Turn{added}})
			if errors.Is(err, ErrScheduleConflict) != isConflict {
				t.Fatalf("merge of %v into %v: error %v", added, view.Turns, err)
			}
			if err == nil {
				view, expected = merged, updated
			}
			for index, turn := range expected {
				if actual := view.findProducer(offset + uint64(index)); actual != turn.Producer {
					t.Fatalf("height index %d of %v has producer %v, expected %v", index, view.Turns, actual, turn.Producer)
				}
			}
		}
	}
}

func TestMergeDropsOnlyFinalTurns(t *testing.T) {
	var update View
	for height := range uint64(turnCountMax + 10) {
		update.Turns = append(update.Turns, Turn{height, height, PublicKey{1, byte(height)}, 1})
	}
	if _, err := (View{}).merge(update); !errors.Is(err, ErrInvalidRequest) {
		t.Fatalf("error %v, expected invalid_request", err)
	}
	update.FinalizedHeight = 20
	if view, err := (View{}).merge(update); err != nil || view.Turns[0].FirstHeight != 10 {
		t.Fatalf("error %v with %d turns, expected those from height 10", err, len(view.Turns))
	}
}
