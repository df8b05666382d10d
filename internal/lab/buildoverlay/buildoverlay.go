// Package buildoverlay lets the go command compile modified sources without changing the source tree.
package buildoverlay

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// WriteFiles writes an overlay to outputDirectory and returns the argument of the go command's -overlay flag.
// contents maps the path of each source file to the content that replaces it.
func WriteFiles(outputDirectory string, contents map[string]string) (string, error) {
	replacements := map[string]string{}
	for path, content := range contents {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprintf("%d-%s", len(replacements), filepath.Base(path)))
		if err := os.WriteFile(replacements[path], []byte(content), 0o644); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o644)
}
