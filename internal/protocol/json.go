package protocol

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"

	"github.com/wisp-registry/wisp/internal/base/batch"
)

// WriteJSON writes a response as the commands and the JSON API present it.
func WriteJSON(output io.Writer, response any) error {
	switch typed := response.(type) {
	case FleetStatus:
		return writeFleetJSON(output, typed)
	case RolloutStatus:
		typed.Behind = ReplaceNil(typed.Behind)
		response = typed
	}
	if value := reflect.ValueOf(response); value.Kind() == reflect.Slice && value.IsNil() {
		response = []any{}
	}
	return json.NewEncoder(output).Encode(response)
}

// writeFleetJSON encodes the robots concurrently: 100,000 of them are 70 MB for each tag.
func writeFleetJSON(output io.Writer, status FleetStatus) error {
	chunks, err := batch.MapChunks(status.Robots, robotsPerChunk, func(robots []RobotStatus) ([]byte, error) {
		for index := range robots {
			robots[index].Images, robots[index].Tags = ReplaceNil(robots[index].Images), ReplaceNil(robots[index].Tags)
		}
		return json.Marshal(robots)
	})
	status.Robots, status.Sites, status.Tags = RobotList{}, ReplaceNil(status.Sites), ReplaceNil(status.Tags)
	document, documentErr := json.Marshal(status)
	if err := errors.Join(err, documentErr); err != nil {
		return err
	}

	// The writer keeps its first error for Flush.
	writer, separator := bufio.NewWriter(output), ""
	head, tail, _ := bytes.Cut(document, []byte(`"robots":[`))
	fmt.Fprintf(writer, `%s"robots":[`, head)
	for _, chunk := range chunks {
		_, _ = writer.WriteString(separator)
		_, _ = writer.Write(chunk[1 : len(chunk)-1])
		separator = ","
	}
	fmt.Fprintf(writer, "%s\n", tail)
	return writer.Flush()
}

// ReplaceNil gives a list that is [] in JSON, not null.
func ReplaceNil[Element any](list []Element) []Element {
	if list == nil {
		return []Element{}
	}
	return list
}
