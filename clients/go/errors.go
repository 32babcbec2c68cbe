package witnessrelay

import (
	"context"
	"errors"
	"fmt"
	"net/http"
)

var (
	// ErrConnection means that the relay was unreachable or silent, or that its response was
	// truncated. The request may have taken effect.
	ErrConnection = errors.New("the connection to the relay failed")
	// ErrInvalidResponse means that the response does not follow the API.
	ErrInvalidResponse = errors.New("invalid response from the relay")
	// ErrClosed ends the calls of a closed [Session].
	ErrClosed = errors.New("the session is closed")
)

// Code is the stable identifier of an [APIError], and matches it in [errors.Is]. docs/api.md lists
// every code.
type Code string

func (c Code) Error() string { return string(c) }

// The codes that a validator usually handles.
const (
	ErrInvalidRequest        Code = "invalid_request"
	ErrUnauthorized          Code = "unauthorized"
	ErrForbidden             Code = "forbidden"
	ErrNotScheduled          Code = "not_scheduled"
	ErrWitnessNotAvailable   Code = "witness_not_available"
	ErrStaleEpoch            Code = "stale_epoch"
	ErrFinalityAboveSchedule Code = "finality_above_schedule"
	ErrScheduleConflict      Code = "schedule_conflict"
	ErrWitnessConflict       Code = "witness_conflict"
	ErrNotReady              Code = "not_ready"

	errInstanceChanged Code = "instance_changed"
	errStorageFailed   Code = "storage_failed"
)

// APIError is an error response of the relay, or of a session that knows the relay's answer.
type APIError struct {
	StatusCode int    `json:"-"`
	Code       Code   `json:"code"`
	Message    string `json:"message"`
	Retryable  bool   `json:"retryable"`
	// State says why a witness is not available, such as "awaiting_commitment" or "equivocated".
	State string `json:"state"`
	// WaitingFor says what a relay that is not ready lacks.
	WaitingFor string `json:"waiting_for"`
	// Signed is false after a publish only if the relay knows that the block has no signature, and no
	// attempt of the session can still produce one.
	Signed *bool `json:"signed"`
	// Epoch is the higher epoch, with [ErrStaleEpoch].
	Epoch uint64 `json:"epoch"`

	instance string
}

func (e *APIError) Error() string {
	return fmt.Sprintf("%s (HTTP %d, %s)", e.Message, e.StatusCode, e.Code)
}

// Is reports whether target is the error's [Code].
func (e *APIError) Is(target error) bool { return target == e.Code }

// IsRetryable reports whether the call that returned err can succeed later.
func IsRetryable(err error) bool {
	if apiErr := asAPIError(err); apiErr != nil {
		return apiErr.Retryable
	}
	return errors.Is(err, ErrConnection) || errors.Is(err, context.DeadlineExceeded)
}

func asAPIError(err error) (apiErr *APIError) {
	errors.As(err, &apiErr)
	return apiErr
}

func newAPIError(statusCode int, code Code, format string, arguments ...any) *APIError {
	return &APIError{
		StatusCode: statusCode,
		Code:       code,
		Message:    fmt.Sprintf(format, arguments...),
		Retryable:  statusCode == http.StatusPreconditionFailed,
	}
}
