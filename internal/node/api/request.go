package api

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"tallyfold.org/tallyfold/client"
	"tallyfold.org/tallyfold/internal/node/remember"
	"tallyfold.org/tallyfold/internal/rules/evidence"
)

// The limits on a request. One beyond them gets a 413.
const (
	maxBatch     = client.MaxBatch
	maxJSONBytes = 4 << 20
)

func tooLarge(limit int64) error {
	return refuse(http.StatusRequestEntityTooLarge, "the body is over %d bytes", limit)
}

func readBody(r *http.Request) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxJSONBytes+1))
	if err != nil {
		return nil, malformed("reading the body: %v", err)
	}
	if len(body) > maxJSONBytes {
		return nil, tooLarge(maxJSONBytes)
	}
	return body, nil
}

func readJSON(r *http.Request, into any) error {
	body, err := readBody(r)
	if err != nil {
		return err
	}
	return decodeJSON(body, "the body", into)
}

// decodeJSON words its errors for a client, who knows nothing of our Go types.
func decodeJSON(text []byte, what string, into any) error {
	err := json.Unmarshal(text, into)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if wrong.Field != "" {
			what = strconv.Quote(wrong.Field)
		}
		return malformed("%s cannot be a JSON %s", what, wrong.Value)
	}
	if err != nil {
		return malformed("%s is malformed: %v", what, err)
	}
	return nil
}

func checkBatch[T any](name string, batch []T) error {
	if batch == nil {
		return malformed(`the body should be {%q: [...]}`, name)
	}
	if len(batch) > maxBatch {
		return refuse(http.StatusRequestEntityTooLarge, "%d %s are too many; send at most %d at a time", len(batch), name, maxBatch)
	}
	return nil
}

// scheme returns the named scheme if the network accepts it, or its first for "".
func (s *server) scheme(name string) (evidence.Scheme, error) {
	schemes := s.node.Policy().Schemes
	if name == "" {
		name = schemes[0]
	}
	if !slices.Contains(schemes, name) {
		return 0, malformed("this network has no scheme %.20q; it accepts %q", name, schemes)
	}
	return evidence.ParseScheme(name)
}

func (s *server) item(fingerprint, schemeName string) (evidence.Item, error) {
	scheme, err := s.scheme(schemeName)
	if err != nil {
		return "", err
	}
	return parseItem(scheme, fingerprint)
}

func parseItem(scheme evidence.Scheme, fingerprint string) (evidence.Item, error) {
	var buffer [evidence.MaxFingerprintBytes]byte
	raw, err := hex.AppendDecode(buffer[:0], []byte(fingerprint))
	if err != nil {
		return "", malformed("the fingerprint %.140q is not whole bytes in hex", fingerprint)
	}
	item, err := evidence.NewItem(scheme, raw)
	if err != nil {
		return "", malformed("%v", err)
	}
	return item, nil
}

// pathItem returns the item that a request names by {fingerprint} and ?scheme=.
func (s *server) pathItem(r *http.Request) (evidence.Item, error) {
	return s.item(r.PathValue("fingerprint"), r.URL.Query().Get("scheme"))
}

// pathListing is pathItem, but also takes a scheme that has been voted out, if the item's listing has outlasted it.
func (s *server) pathListing(r *http.Request) (evidence.Item, error) {
	item, refusal := s.pathItem(r)
	scheme, err := evidence.ParseScheme(r.URL.Query().Get("scheme"))
	if refusal == nil || err != nil {
		return item, refusal
	}
	if item, err = parseItem(scheme, r.PathValue("fingerprint")); err != nil {
		return "", err
	}
	_, listed := s.node.List().Lookup(item)
	if listed || s.remembers(item) || s.remembers(remember.AsReported(item)) {
		return item, nil
	}
	return "", refusal
}

func (s *server) remembers(name evidence.Item) bool {
	_, remembered, _ := s.local.Past.Search(name, time.Now())
	return remembered
}

// number returns a parameter's value, or otherwise if it is absent.
func number(query url.Values, name string, otherwise uint64) (uint64, error) {
	text := query.Get(name)
	if text == "" {
		return otherwise, nil
	}
	n, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, malformed("%s should be a whole number, not %.30q", name, text)
	}
	return n, nil
}
