package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// Names of the files that WriteFiles creates.
const (
	JSONFileName    = "report.json"
	SummaryFileName = "summary.txt"
	HTMLFileName    = "report.html"
	DigestFileName  = "digest.json"
)

// FileNames lists the files that WriteFiles creates.
var FileNames = []string{JSONFileName, SummaryFileName, HTMLFileName, DigestFileName}

// WriteJSON writes the content of report.json.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteFiles writes every form of the report into directory, which it creates if necessary.
func (r *Report) WriteFiles(directory string) error {
	err := os.MkdirAll(directory, 0o755)
	for name, writeContent := range map[string]func(io.Writer) error{
		JSONFileName: r.WriteJSON, SummaryFileName: r.WriteSummary, HTMLFileName: r.WriteHTML, DigestFileName: r.WriteDigest,
	} {
		var content bytes.Buffer
		err = errors.Join(err, writeContent(&content), os.WriteFile(filepath.Join(directory, name), content.Bytes(), 0o644))
	}
	return err
}
