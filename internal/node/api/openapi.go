package api

import (
	"bytes"
	"encoding/json"
	"net/http"
	"reflect"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"tallyfold.org/tallyfold/client"
)

// openAPI is worked out when asked, since most nodes never are.
func (*server) openAPI(*http.Request) (any, error) {
	schemas := huma.NewMapRegistry("#/components/schemas/", huma.DefaultSchemaNamer)
	spec := &huma.OpenAPI{
		OpenAPI: "3.1.0",
		Info: &huma.Info{
			Title: "Tallyfold node", Version: "1",
			Description: "Every JSON answer, errors included, has the node's epoch and whether it is stale. A node that has no epoch yet answers 503. " +
				"One that has a token wants it as Authorization: Bearer TOKEN, and tells others only an error, with code 401.",
		},
		Components: &huma.Components{Schemas: schemas},
	}
	for _, r := range routes() {
		spec.AddOperation(r.operation(schemas))
	}
	for _, schema := range schemas.Map() {
		schema.AdditionalProperties = nil // Later versions may add fields.
	}
	text, err := json.MarshalIndent(spec, "", "  ")
	return document{jsonType, bytes.NewReader(append(text, '\n'))}, err
}

func (r route) operation(schemas huma.Registry) *huma.Operation {
	failure := content(schemas, client.Failure{})
	op := &huma.Operation{
		Method: r.method, Path: r.path,
		OperationID: r.id, Summary: r.summary, Description: r.description,
		Responses: map[string]*huma.Response{
			"200":     {Description: "The answer.", Content: content(schemas, r.answer)},
			"default": {Description: "4xx: the request is malformed. 503: the node has no epoch yet, or is stopping.", Content: failure},
		},
	}
	for code, meaning := range r.refusals {
		op.Responses[strconv.Itoa(code)] = &huma.Response{Description: meaning, Content: failure}
	}
	for _, p := range r.params {
		op.Parameters = append(op.Parameters, &huma.Param{
			Name: p.name, In: p.in, Required: p.in == "path",
			Description: p.description, Schema: &huma.Schema{Type: p.kind},
		})
	}
	if r.request != nil {
		op.RequestBody = &huma.RequestBody{Required: true, Content: content(schemas, r.request)}
	}
	return op
}

func content(schemas huma.Registry, body any) map[string]*huma.MediaType {
	if d, ok := body.(document); ok {
		return map[string]*huma.MediaType{d.contentType: {}}
	}
	return map[string]*huma.MediaType{jsonType: {Schema: schemas.Schema(reflect.TypeOf(body), true, "")}}
}
