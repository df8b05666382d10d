package api

import (
	"bytes"
	"encoding"
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/invopop/jsonschema"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// node is an object of the description.
type node = map[string]any

// schemaSet collects the named schemas of the types that it describes.
type schemaSet struct{ definitions jsonschema.Definitions }

func mapType(current reflect.Type) *jsonschema.Schema {
	switch {
	case current.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return &jsonschema.Schema{Type: "string"}
	case current.Kind() == reflect.Int64 || current.Kind() == reflect.Uint64:
		return &jsonschema.Schema{Type: "integer", Format: "int64"}
	default:
		return nil
	}
}

func newReflector() *jsonschema.Reflector {
	return &jsonschema.Reflector{Anonymous: true, AllowAdditionalProperties: true, Mapper: mapType, Namer: func(current reflect.Type) string {
		if name := current.Name(); name != "" {
			return strings.ToUpper(name[:1]) + name[1:]
		}
		return ""
	}}
}

// describeContent returns the content of a body of the given type.
func (s schemaSet) describeContent(current reflect.Type) node {
	described := newReflector().ReflectFromType(current)
	maps.Copy(s.definitions, described.Definitions)
	described.Version, described.Definitions = "", nil
	return node{"application/json": node{"schema": described}}
}

func describeQuery(input reflect.Type) []node {
	reflector := newReflector()
	reflector.DoNotReference = true
	described, parameters := reflector.ReflectFromType(input), []node{}
	for name, property := range described.Properties.FromOldest() {
		parameters = append(parameters, node{"name": name, "in": "query", "required": slices.Contains(described.Required, name), "schema": property})
	}
	return parameters
}

func (s schemaSet) describeOperation(current operation) node {
	described := node{"operationId": current.id, "summary": current.summary, "description": "Scope of the token: " + string(current.scope), "responses": node{
		"200":     node{"description": "Success", "content": s.describeContent(current.responseType)},
		"default": node{"description": "Failure", "content": s.describeContent(reflect.TypeFor[protocol.Error]())},
	}}
	if current.method == http.MethodGet {
		described["parameters"] = describeQuery(current.inputType)
	} else {
		described["parameters"] = []node{{"name": idempotencyKeyHeader, "in": "header", "schema": node{"type": "string"}}}
		described["requestBody"] = node{"required": true, "content": s.describeContent(current.inputType)}
	}
	return described
}

// markNullable allows null for the required lists and maps, which is how a nil one is encoded.
func (s schemaSet) markNullable() {
	for _, definition := range s.definitions {
		if definition.Type == "array" || definition.AdditionalProperties != nil {
			definition.Extras = node{"nullable": true}
		}
		for _, name := range definition.Required {
			if property := definition.Properties.Value(name); property.Type == "array" || property.AdditionalProperties != nil {
				property.Extras = node{"nullable": true}
			}
		}
	}
}

// getDescription returns the OpenAPI document. It has version 3.0, which more generators accept than 3.1.
var getDescription = sync.OnceValue(func() json.RawMessage {
	schemas, paths := schemaSet{jsonschema.Definitions{}}, map[string]node{}
	for _, current := range operations {
		if paths[current.path] == nil {
			paths[current.path] = node{}
		}
		paths[current.path][strings.ToLower(current.method)] = schemas.describeOperation(current)
	}
	schemas.markNullable()

	encoded, _ := json.Marshal(node{ // JSON can represent every value.
		"openapi": "3.0.3", "info": node{"title": "Wisp", "version": "1"}, "paths": paths, "security": []node{{"token": []string{}}},
		"components": node{"schemas": schemas.definitions, "securitySchemes": node{"token": node{"type": "http", "scheme": "bearer"}}},
	})
	return bytes.ReplaceAll(encoded, []byte(`"#/$defs/`), []byte(`"#/components/schemas/`))
})
