package witnessrelay

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sort"
)

const (
	// pageHeightCount is the heights of one request. Their headers take 2 MiB.
	pageHeightCount = 8192
	lineLenMax      = 4096
)

// SyncWitnesses yields the witnesses from firstHeight to lastHeight in order, final or not, which
// the relay fetches ahead of the loop. Their Bytes are valid until the next iteration.
//
// headers select the blocks, must have one item for each height, and are posted. It resumes after a
// restart of the relay. An error ends the loop, also that of a witness which has not arrived within 30 s.
func (s *Session) SyncWitnesses(ctx context.Context, firstHeight, lastHeight uint64, headers []Header) iter.Seq2[Witness, error] {
	s.mu.Lock()
	epoch, sequence := s.current.epoch, s.newSequence()
	s.mu.Unlock()
	headers = slices.SortedFunc(slices.Values(headers), func(a, b Header) int { return cmp.Compare(a.Height, b.Height) })
	return func(yield func(Witness, error) bool) {
		if firstHeight > lastHeight {
			yield(Witness{}, newAPIError(http.StatusBadRequest, ErrInvalidRequest, "firstHeight %d is above lastHeight %d", firstHeight, lastHeight))
			return
		}
		reader := rangeReader{session: s, height: firstHeight, lastHeight: lastHeight, headers: headers, sequence: sequence, yield: yield}
		heights := &openRange{firstHeight, lastHeight, sequence}
		s.mu.Lock()
		s.openRanges[heights] = true
		s.mu.Unlock()
		defer func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.openRanges, heights)
		}()
		var unavailableErr error
		err := s.runCall(ctx, inputsApplied, func() error { return s.checkEpoch(epoch) }, func(ctx context.Context, to target) (err error) {
			for err == nil && !reader.isDone {
				err = reader.readPage(ctx, to)
			}
			if errors.Is(err, ErrWitnessNotAvailable) && err != errProducerMismatch {
				unavailableErr, err = err, nil
			}
			return err
		})
		if err = cmp.Or(err, unavailableErr); err != nil {
			yield(Witness{}, err)
		}
	}
}

type rangeReader struct {
	session            *Session
	height, lastHeight uint64 // Of the witnesses that have not been yielded.
	isDone             bool
	headers            []Header // By ascending height.
	sequence           uint64   // Of the call.
	buffer             []byte
	yield              func(Witness, error) bool
}

type syncRequest struct {
	FirstHeight uint64   `json:"first_height"`
	LastHeight  uint64   `json:"last_height"`
	Headers     []Header `json:"headers"`
}

// addPage adds the headers of the next page to the state, and returns them with their corrections.
func (r *rangeReader) addPage(to target) (syncRequest, error) {
	s := r.session
	page := syncRequest{FirstHeight: r.height, LastHeight: r.height + min(r.lastHeight-r.height, pageHeightCount-1)}
	start := sort.Search(len(r.headers), func(index int) bool { return r.headers[index].Height >= page.FirstHeight })
	end := sort.Search(len(r.headers), func(index int) bool { return r.headers[index].Height > page.LastHeight })
	headers := r.headers[start:end]
	isComplete := uint64(len(headers)) == page.LastHeight-page.FirstHeight+1
	for index, header := range headers {
		isComplete = isComplete && header.Height == page.FirstHeight+uint64(index)
	}
	if !isComplete {
		return page, newAPIError(http.StatusBadRequest, ErrInvalidRequest,
			"headers must have one item for each height from %d to %d", page.FirstHeight, page.LastHeight)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.checkEpoch(to.epoch); err != nil {
		return page, err
	}
	if err := s.addRangeHeaders(headers, r.sequence); err != nil {
		return page, err
	}
	for _, header := range headers {
		page.Headers = append(page.Headers, s.buildHeader(s.headers[header.Block].Header))
	}
	return page, nil
}

func (r *rangeReader) readPage(ctx context.Context, to target) error {
	s := r.session
	page, err := r.addPage(to)
	if err != nil {
		return err
	}
	// The headers take the way of all others, so that none overtakes a correction.
	if err := s.sendInputs(ctx, to, inputsApplied); err != nil {
		return err
	}
	content, err := json.Marshal(page)
	if err != nil {
		return err
	}
	wait := computeWait(ctx)
	url := fmt.Sprintf("%s/v1/sync?epoch=%d&timeout_ms=%d&post_headers=false", s.client.baseURL, to.epoch, wait.Milliseconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	return s.client.sendRequest(request, to.instance, wait+diskTimeout, func(response *http.Response) error {
		body := bufio.NewReaderSize(response.Body, lineLenMax)
		for _, header := range page.Headers {
			if err := ctx.Err(); err != nil {
				return err
			}
			witness, err := r.readWitness(to, header, body)
			if err != nil {
				return err
			}
			if r.isDone = !r.yield(witness, nil) || r.height == r.lastHeight; r.isDone {
				break
			}
			r.height++
		}
		return nil
	})
}

// readWitness reads one line with a commitment or an error, and the bytes that follow it.
func (r *rangeReader) readWitness(source target, header Header, body *bufio.Reader) (Witness, error) {
	line, err := body.ReadSlice('\n')
	if err != nil && err != bufio.ErrBufferFull {
		return Witness{}, fmt.Errorf("%w before height %d: %v", ErrConnection, r.height, err)
	}
	var item struct {
		Commitment
		Error  *APIError `json:"error"`
		Status int       `json:"status"`
	}
	switch err := json.Unmarshal(line, &item); {
	case err != nil:
		return Witness{}, fmt.Errorf("%w: %w", ErrInvalidResponse, err)
	case item.Error != nil:
		item.Error.StatusCode = item.Status
		return Witness{}, item.Error
	case item.Block != header.Block:
		return Witness{}, checkBlock(header.Block, formatBlock(item.Block))
	case item.Producer != header.Producer:
		return Witness{}, errProducerMismatch
	}
	if r.buffer, err = readWitnessBytes(body, int64(item.WitnessLen), r.buffer); err != nil {
		return Witness{}, err
	}
	r.session.mu.Lock()
	defer r.session.mu.Unlock()
	return Witness{item.Block, item.WitnessRoot, r.buffer}, r.session.recordRead(source, item.Header)
}
