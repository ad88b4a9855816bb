package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/core/peer"
	"tallyfold.org/tallyfold/internal/follower"
)

// refusal is an error with its status code.
type refusal struct {
	code int
	error
}

func refuse(code int, format string, args ...any) error {
	return refusal{code, fmt.Errorf(format, args...)}
}

// denial is a refusal that rests on the list, with the standing under which that was read.
type denial struct {
	standing client.Standing
	error
}

func (d denial) Unwrap() error { return d.error }

// scoredAnyway is the refusal of a node with no epoch, whose site's own evidence needs none.
type scoredAnyway struct {
	finding client.Finding
	error
}

func (s scoredAnyway) Unwrap() error { return s.error }

func malformed(format string, args ...any) error {
	return refuse(http.StatusBadRequest, format, args...)
}

// codeOf returns 500 for an error that it does not know.
func codeOf(err error) int {
	if r, ok := errors.AsType[refusal](err); ok {
		return r.code
	}
	switch {
	case errors.Is(err, peer.ErrNoEpoch), errors.Is(err, context.Canceled):
		return http.StatusServiceUnavailable
	case errors.Is(err, peer.ErrOverloaded):
		return http.StatusTooManyRequests
	case errors.Is(err, peer.ErrDisk):
		return http.StatusInsufficientStorage
	case errors.Is(err, peer.ErrEpochGone), errors.Is(err, follower.ErrNotMember):
		return http.StatusNotFound
	}
	return http.StatusInternalServerError
}

// nodesFault tells the node's trouble from a fault in what it was given.
func nodesFault(err error) bool {
	return errors.Is(err, peer.ErrNoEpoch) || errors.Is(err, peer.ErrOverloaded) || errors.Is(err, peer.ErrDisk)
}
