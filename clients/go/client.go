package witnessrelay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
)

const (
	// responseTimeout is how long the relay may be silent, beyond the wait that a request asks for.
	responseTimeout = 10 * time.Second
	// diskTimeout replaces it for a range and a publish, which wait for the relay's disk.
	diskTimeout             = 30 * time.Second
	uploadBytesPerSecondMin = 1 << 20
	// keepAliveInterval detects a host that has reset, which closes no connection.
	keepAliveInterval = 2 * time.Second
	// waitMax is the longest wait that a relay grants.
	waitMax = math.MaxUint32 * time.Millisecond
	// witnessLenMax is the highest limit that a relay can have.
	witnessLenMax = min(4096<<20, math.MaxInt)
)

// Client sends single requests to one relay, and never retries. It is safe for concurrent use.
type Client struct {
	baseURL, token string
	transport      *http.Transport

	mu            sync.Mutex
	rosterVersion uint64 // The highest Relay-Roster-Version of all responses.
}

// NewClient returns a client of the relay at address, which is HOST:PORT or http://HOST:PORT.
// token is the content of the relay's api.token_file. The client connects at its first call.
func NewClient(address, token string) (*Client, error) {
	host := strings.TrimSuffix(strings.TrimPrefix(address, "http://"), "/")
	parsed, err := url.Parse("http://" + host)
	// Only a URL has a default port.
	if err == nil && (parsed.Port() != "" || !strings.HasPrefix(address, "http://")) {
		_, err = strconv.ParseUint(parsed.Port(), 10, 16)
	}
	if err != nil || host == "" || parsed.Host != host {
		return nil, fmt.Errorf("API address %q is not HOST:PORT or http://HOST:PORT", address)
	}
	token = strings.TrimSpace(strings.TrimPrefix(token, "\ufeff"))
	if token == "" || strings.ContainsFunc(token, unicode.IsControl) {
		return nil, errors.New("the API token is empty or contains a control character")
	}
	dialer := net.Dialer{
		Timeout:         responseTimeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: keepAliveInterval, Interval: keepAliveInterval},
		Control:         configureSocket,
	}
	return &Client{baseURL: "http://" + host, token: token, transport: &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dialer.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			// The kernel would otherwise retransmit an abandoned request after Close.
			if err := connection.(*net.TCPConn).SetLinger(0); err != nil {
				return nil, errors.Join(err, connection.Close())
			}
			return uploadConn{connection}, nil
		},
		DisableCompression:    true,
		MaxIdleConnsPerHost:   16,
		IdleConnTimeout:       time.Minute,            // The relay's is 120 s.
		ExpectContinueTimeout: 250 * time.Millisecond, // A proxy may withhold 100 Continue.
	}}, nil
}

// Call sends one request with JSON bodies, such as GET /v1/status. input and output may be nil.
func (c *Client) Call(ctx context.Context, method, path string, input, output any) error {
	return c.callInstance(ctx, "", "", method, path, input, output)
}

// callInstance is like Call. Unless instance is empty, any other relay process refuses the request.
// sequence is the value of Request-Sequence, or empty.
func (c *Client) callInstance(ctx context.Context, instance, sequence, method, path string, input, output any) error {
	var body io.Reader
	if input != nil {
		content, err := json.Marshal(input)
		if err != nil {
			return err
		}
		body = bytes.NewReader(content)
	}
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if sequence != "" {
		request.Header.Set("Request-Sequence", sequence)
	}
	return c.sendRequest(request, instance, responseTimeout+computeUploadTime(request), func(response *http.Response) error {
		return readJSON(response, output)
	})
}

// ReadWitness waits up to wait for the witness of block, and reads it into buffer if it fits. It sends
// one request, which the read-only token permits. A validator uses [Session.WaitForWitness].
func (c *Client) ReadWitness(ctx context.Context, block Block, wait time.Duration, buffer []byte) (Witness, error) {
	witness, _, err := c.readWitness(ctx, "", block, wait, buffer)
	return witness, err
}

// readWitness also returns the producer that has signed the witness.
func (c *Client) readWitness(ctx context.Context, instance string, block Block, wait time.Duration, buffer []byte) (Witness, PublicKey, error) {
	wait = min(max(wait, 0), waitMax)
	path := fmt.Sprintf("%s?stream=true&timeout_ms=%d", formatWitnessPath(block), wait.Milliseconds())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.baseURL+path, nil)
	if err != nil {
		return Witness{}, PublicKey{}, err
	}
	witness, producer := Witness{Block: block}, PublicKey{}
	err = c.sendRequest(request, instance, wait+responseTimeout, func(response *http.Response) error {
		if err := checkBlock(block, response.Header.Get("Witness-Block")); err != nil {
			return err
		}
		if err := witness.Root.UnmarshalText([]byte(response.Header.Get("Witness-Root"))); err != nil {
			return fmt.Errorf("%w: Witness-Root: %w", ErrInvalidResponse, err)
		}
		if err := producer.UnmarshalText([]byte(response.Header.Get("Witness-Producer"))); err != nil {
			return fmt.Errorf("%w: Witness-Producer: %w", ErrInvalidResponse, err)
		}
		witness.Bytes, err = readWitnessBytes(response.Body, response.ContentLength, buffer)
		return err
	})
	if err != nil {
		return Witness{}, PublicKey{}, err
	}
	return witness, producer, nil
}

// readWitnessBytes reads exactly witnessLen bytes, into buffer if they fit.
func readWitnessBytes(body io.Reader, witnessLen int64, buffer []byte) ([]byte, error) {
	// Without a length, a truncated body can end like a complete one.
	if witnessLen < 1 || witnessLen > witnessLenMax {
		return nil, fmt.Errorf("%w: the witness's length is missing or out of range: %d", ErrInvalidResponse, witnessLen)
	}
	if int64(cap(buffer)) < witnessLen {
		buffer = make([]byte, witnessLen)
	}
	if byteCount, err := io.ReadFull(body, buffer[:witnessLen]); err != nil {
		return nil, fmt.Errorf("%w after %d of %d bytes: %v", ErrConnection, byteCount, witnessLen, err)
	}
	return buffer[:witnessLen], nil
}

// publishWitness uploads witness, and does not access it after it returns.
func (c *Client) publishWitness(ctx context.Context, instance string, block Block, query string, witness []byte) (Commitment, error) {
	body := &upload{remainder: witness}
	defer body.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.baseURL+formatWitnessPath(block)+query, body)
	if err != nil {
		return Commitment{}, err
	}
	request.ContentLength = int64(len(witness))
	request.Header.Set("Content-Type", "application/octet-stream")
	request.Header.Set("Expect", "100-continue")
	timeout := diskTimeout + computeUploadTime(request)
	var commitment Commitment
	err = c.sendRequest(request, instance, timeout, func(response *http.Response) error {
		if err := readJSON(response, &commitment); err != nil {
			return err
		}
		return checkBlock(block, formatBlock(commitment.Block))
	})
	if err != nil {
		return Commitment{}, err
	}
	return commitment, nil
}

func computeUploadTime(request *http.Request) time.Duration {
	return time.Duration(request.ContentLength/uploadBytesPerSecondMin) * time.Second
}

// sendRequest passes a successful response to readBody. It fails if the relay is silent for timeout.
func (c *Client) sendRequest(request *http.Request, instance string, timeout time.Duration, readBody func(*http.Response) error) (err error) {
	defer func() {
		if err != nil && asAPIError(err) == nil && request.Context().Err() != nil {
			err = request.Context().Err()
		}
	}()
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no response within %v", timeout)) })
	defer timer.Stop()

	request.Header.Set("Authorization", "Bearer "+c.token)
	if instance != "" {
		request.Header.Set("If-Relay-Instance", instance)
	}
	response, err := c.transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return fmt.Errorf("%w: %v", ErrConnection, err)
	}
	defer response.Body.Close()
	response.Body = &timedBody{response.Body, timer, timeout}

	if instance = response.Header.Get("Relay-Instance"); instance == "" {
		switch response.StatusCode {
		case 408, 429, 500, 502, 503, 504:
			return fmt.Errorf("%w: a proxy answered HTTP %d", ErrConnection, response.StatusCode)
		}
		return fmt.Errorf("%w: HTTP %d without Relay-Instance", ErrInvalidResponse, response.StatusCode)
	}
	if version, err := strconv.ParseUint(response.Header.Get("Relay-Roster-Version"), 10, 64); err == nil {
		c.mu.Lock()
		c.rosterVersion = max(c.rosterVersion, version)
		c.mu.Unlock()
	}
	if response.StatusCode/100 == 2 {
		return readBody(response)
	}
	apiErr := &APIError{StatusCode: response.StatusCode, instance: instance}
	if err := readJSON(response, apiErr); err != nil {
		return err
	}
	return apiErr
}

func (c *Client) getRosterVersion() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rosterVersion
}

func formatBlock(block Block) string { return fmt.Sprintf("%d/%s", block.Height, block.Hash) }

func formatWitnessPath(block Block) string { return "/v1/witnesses/" + formatBlock(block) }

// checkBlock fails unless a response names the block of its request.
func checkBlock(expected Block, namedBlock string) error {
	if namedBlock != formatBlock(expected) {
		return fmt.Errorf("%w: it names the block %q, not %s", ErrInvalidResponse, namedBlock, formatBlock(expected))
	}
	return nil
}

func readJSON(response *http.Response, output any) error {
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("%w: %v", ErrConnection, err)
	}
	if output != nil {
		if err := json.Unmarshal(content, output); err != nil {
			return fmt.Errorf("%w: HTTP %d: %w", ErrInvalidResponse, response.StatusCode, err)
		}
	}
	return nil
}

// timedBody runs timer only during each read.
type timedBody struct {
	io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(b.timeout)
	defer b.timer.Stop()
	return b.ReadCloser.Read(buffer)
}

// uploadPieceLen replaces the transport's 32 KiB, with which an upload takes a quarter longer.
const uploadPieceLen = 256 << 10

var uploadBuffers = sync.Pool{New: func() any { return new([uploadPieceLen]byte) }}

// uploadConn sends a request's body in pieces of uploadPieceLen.
type uploadConn struct{ net.Conn }

func (c uploadConn) ReadFrom(body io.Reader) (int64, error) {
	buffer := uploadBuffers.Get().(*[uploadPieceLen]byte)
	defer uploadBuffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{c.Conn}, body, buffer[:])
}

// upload is a request body that yields no byte after Close. The transport can read a body after its
// request has ended, and the relay would sign whatever the caller has written to the slice since.
type upload struct {
	mu        sync.Mutex
	remainder []byte
}

func (u *upload) Read(buffer []byte) (int, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.remainder) == 0 {
		return 0, io.EOF
	}
	byteCount := copy(buffer, u.remainder)
	u.remainder = u.remainder[byteCount:]
	return byteCount, nil
}

// Close makes the body shorter than its Content-Length, so the transport aborts the request.
func (u *upload) Close() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.remainder = nil
	return nil
}
