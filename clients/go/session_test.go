package witnessrelay

// These tests cover what is particular to Go, and the faults that need a mock.
// tests/test_conformance.py runs a session against real relays.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var testHeader = Header{Block: Block{Height: 1}, Producer: PublicKey{1}}

// startSession connects to a mock relay, which passes the requests below /v1/witnesses to
// handleWitness, and the others to handleUpdate.
func startSession(t *testing.T, handleWitness, handleUpdate http.HandlerFunc) *Session {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Relay-Instance", "1")
		if strings.HasPrefix(request.URL.Path, "/v1/witnesses") {
			handleWitness(writer, request)
		} else if handleUpdate != nil {
			handleUpdate(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	client, err := NewClient(server.URL, "token")
	if err != nil {
		t.Fatal(err)
	}
	session, err := NewSession(client, View{Turns: []Turn{{1, 1 << 20, testHeader.Producer, 1}}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(session.Close)
	return session
}

func writeError(writer http.ResponseWriter, statusCode int, code Code) {
	writer.WriteHeader(statusCode)
	fmt.Fprintf(writer, `{"code": %q, "retryable": true, "state": "downloading"}`, code)
}

func writeWitness(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Witness-Block", formatBlock(testHeader.Block))
	writer.Header().Set("Witness-Producer", testHeader.Producer.String())
	writer.Header().Set("Witness-Root", Hash{2}.String())
	fmt.Fprint(writer, "witness")
}

func TestErrorWrapsTheContextAndTheLastFailure(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var requestCount atomic.Int32
	session := startSession(t, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			writeError(writer, 404, ErrWitnessNotAvailable)
			return
		}
		cancel()
		<-request.Context().Done()
	}, nil)
	_, err := session.WaitForWitness(ctx, testHeader.Block, nil)
	var apiErr *APIError
	if !errors.Is(err, context.Canceled) || !errors.Is(err, ErrWitnessNotAvailable) || !errors.As(err, &apiErr) || apiErr.State != "downloading" {
		t.Fatalf("error %v", err)
	}
}

func TestCloseEndsACallInProgress(t *testing.T) {
	started := make(chan struct{})
	session := startSession(t, func(_ http.ResponseWriter, request *http.Request) {
		close(started)
		<-request.Context().Done()
	}, nil)
	go func() { <-started; session.Close() }()
	_, err := session.WaitForWitness(t.Context(), testHeader.Block, nil)
	if laterErr := session.PostHeaders(t.Context(), testHeader); err != ErrClosed || laterErr != ErrClosed {
		t.Fatalf("errors %v and %v", err, laterErr)
	}
}

func TestReadsIntoTheBufferFromARelayWithAFullDisk(t *testing.T) {
	session := startSession(t, writeWitness, func(writer http.ResponseWriter, _ *http.Request) {
		writeError(writer, 507, errStorageFailed)
	})
	if err := session.PostHeaders(t.Context(), testHeader); err != nil {
		t.Fatal(err)
	}
	buffer := make([]byte, 1, 100)
	witness, err := session.WaitForWitness(t.Context(), testHeader.Block, buffer)
	if err != nil || string(witness.Bytes) != "witness" || &witness.Bytes[0] != &buffer[0] {
		t.Fatalf("witness %q, error %v", witness.Bytes, err)
	}
}

// bodyCapture fails each request, and keeps its body, as a transport may until it has closed it.
type bodyCapture struct{ body io.Reader }

func (c *bodyCapture) RoundTrip(request *http.Request) (*http.Response, error) {
	c.body = request.Body
	return nil, io.ErrUnexpectedEOF
}

func TestPublishSendsNothingAfterItHasReturned(t *testing.T) {
	client, _ := NewClient("127.0.0.1:0", "token")
	capture := &bodyCapture{}
	client.transport.RegisterProtocol("http", capture)
	_, err := client.publishWitness(t.Context(), "", testHeader.Block, "", []byte("witness"))
	if body, _ := io.ReadAll(capture.body); !errors.Is(err, ErrConnection) || len(body) > 0 {
		t.Fatalf("error %v, and %d bytes after the call", err, len(body))
	}
}

func TestFinalityWaitsForAnInvalidVerdictUntilItsTimeout(t *testing.T) {
	var isFinalized atomic.Bool
	session := startSession(t, func(writer http.ResponseWriter, _ *http.Request) {
		writeError(writer, 409, ErrWitnessNotAvailable)
	}, func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/finalized" {
			isFinalized.Store(true)
		}
	})
	session.mu.Lock()
	verdict := session.addVerdict(Witness{Block: testHeader.Block}, VerdictInvalid)
	session.mu.Unlock()
	for err := error(nil); !errors.Is(err, ErrWitnessNotAvailable); {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		err = session.PutFinalized(ctx, 1)
		cancel()
		if !IsRetryable(err) || isFinalized.Load() {
			t.Fatalf("finality was not withheld: error %v", err)
		}
	}
	session.mu.Lock()
	verdict.conflictTime = time.Now().Add(-verdictTimeout)
	session.mu.Unlock()
	if err := session.PutFinalized(t.Context(), 1); err != nil || !isFinalized.Load() {
		t.Fatalf("finality was not sent: error %v", err)
	}
	first, second := session.Synchronize(t.Context()), session.Synchronize(t.Context())
	if !errors.Is(first, ErrWitnessNotAvailable) || IsRetryable(first) || second != nil {
		t.Fatalf("errors %v and %v, expected one report of the discarded verdict", first, second)
	}
}

func TestMissingProducerIsRefusedAndChangesNothing(t *testing.T) {
	session, header := startSession(t, nil, nil), Header{Block: testHeader.Block}
	for _, err := range []error{
		session.PostHeaders(t.Context(), testHeader, header),
		session.PutChain(t.Context(), View{Epoch: 1}, header),
		session.PutChain(t.Context(), View{Epoch: 1, Turns: []Turn{{FirstHeight: 1, LastHeight: 2}}}),
	} {
		if !errors.Is(err, ErrInvalidRequest) {
			t.Errorf("error %v, expected invalid_request", err)
		}
	}
	if err := session.PutChain(t.Context(), View{Epoch: 0}); err != nil {
		t.Error(err)
	}
}

func TestRootsAreBounded(t *testing.T) {
	state := newState()
	for height := range uint64(blockCountMax + excessCountMax) {
		state.setRoot(rootKey{block: Block{Height: height}}, Hash{1})
	}
	if len(state.roots) != blockCountMax || state.findRoot(Block{Height: excessCountMax - 1}, PublicKey{}) != (Hash{}) {
		t.Fatalf("%d roots, expected the last %d", len(state.roots), blockCountMax)
	}
}

func TestFinalRootsDisplaceNoUnfinalizedOne(t *testing.T) {
	state, block := newState(), Block{Height: 1 << 20}
	state.view.FinalizedHeight = block.Height - 1
	state.setRoot(rootKey{block: block}, Hash{1})
	for height := range uint64(blockCountMax + excessCountMax) {
		state.setRoot(rootKey{block: Block{Height: height}}, Hash{1})
	}
	if state.findRoot(block, PublicKey{}) == (Hash{}) {
		t.Fatal("the root of the unfinalized block is gone")
	}
}

func TestReadAcceptsTheLongestWait(t *testing.T) {
	session := startSession(t, writeWitness, nil)
	if _, err := session.client.ReadWitness(t.Context(), testHeader.Block, math.MaxInt64, nil); err != nil {
		t.Fatal(err)
	}
}
