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
)

const (
	// pageHeightCount is the heights of one request. Their headers take 2 MiB.
	pageHeightCount = 8192
	lineLenMax      = 4096
)

// SyncWitnesses yields the witnesses from firstHeight to lastHeight in order, final or not, which
// the relay fetches ahead of the loop. Their Bytes are valid until the next iteration.
//
// headers select the blocks, and must have one item for each height. It resumes after a restart of
// the relay. An error ends the loop, also that of a witness which has not arrived within 30 s.
func (s *Session) SyncWitnesses(ctx context.Context, firstHeight, lastHeight uint64, headers []Header) iter.Seq2[Witness, error] {
	return func(yield func(Witness, error) bool) {
		if firstHeight > lastHeight {
			yield(Witness{}, newAPIError(http.StatusBadRequest, ErrInvalidRequest, "firstHeight %d is above lastHeight %d", firstHeight, lastHeight))
			return
		}
		reader := rangeReader{session: s, height: firstHeight, lastHeight: lastHeight, headers: headers, yield: yield}
		var unavailableErr error
		err := s.runCall(ctx, nil, func(ctx context.Context, to target) (err error) {
			for err == nil && !reader.isDone {
				err = reader.readPage(ctx, to)
			}
			if errors.Is(err, ErrWitnessNotAvailable) {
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
	headers            []Header
	buffer             []byte
	yield              func(Witness, error) bool
}

type syncRequest struct {
	FirstHeight uint64   `json:"first_height"`
	LastHeight  uint64   `json:"last_height"`
	Headers     []Header `json:"headers"`
}

func (r *rangeReader) readPage(ctx context.Context, to target) error {
	s := r.session
	page := syncRequest{FirstHeight: r.height, LastHeight: r.height + min(r.lastHeight-r.height, pageHeightCount-1), Headers: []Header{}}
	s.mu.Lock()
	for _, header := range r.headers {
		if page.FirstHeight <= header.Height && header.Height <= page.LastHeight {
			header.WitnessRoot = cmp.Or(header.WitnessRoot, s.findRoot(header.Block, header.Producer))
			page.Headers = append(page.Headers, header)
		}
	}
	s.mu.Unlock()
	content, err := json.Marshal(page)
	if err != nil {
		return err
	}
	wait := computeWait(ctx)
	url := fmt.Sprintf("%s/v1/sync?epoch=%d&timeout_ms=%d", s.client.baseURL, to.epoch, wait.Milliseconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	return s.client.sendRequest(request, to.instance, wait+diskTimeout, func(response *http.Response) error {
		body := bufio.NewReaderSize(response.Body, lineLenMax)
		for isLast := false; !isLast && !r.isDone; r.height++ {
			witness, err := r.readWitness(to, body)
			if err != nil {
				return err
			}
			isLast = r.height == page.LastHeight
			r.isDone = !r.yield(witness, nil) || r.height == r.lastHeight
		}
		return nil
	})
}

// readWitness reads one line with a commitment or an error, and the bytes that follow it.
func (r *rangeReader) readWitness(source target, body *bufio.Reader) (Witness, error) {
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
	case item.Height != r.height:
		return Witness{}, fmt.Errorf("%w: height is %d, expected %d", ErrInvalidResponse, item.Height, r.height)
	}
	if r.buffer, err = readWitnessBytes(body, int64(item.WitnessLen), r.buffer); err != nil {
		return Witness{}, err
	}
	r.session.mu.Lock()
	defer r.session.mu.Unlock()
	return Witness{item.Block, item.WitnessRoot, r.buffer}, r.session.recordRoot(source, item.Header)
}
