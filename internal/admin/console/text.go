// Package console formats admin data for terminals and scripts. Its output
// contains no control characters from names or error messages.
package console

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"
)

// absentValue fills a cell that has no value, so that columns stay countable.
const absentValue = "-"

// WriteJSON writes value as indented JSON, escaped by EscapeJSON.
func WriteJSON(output io.Writer, value any) error {
	encoded, err := json.MarshalIndent(value, "", "  ")
	if err == nil {
		_, err = fmt.Fprintln(output, EscapeJSON(encoded))
	}
	return err
}

// EscapeJSON escapes every character that is not graphic in the output of encoding/json,
// which passes DEL, C1 and bidirectional controls through.
func EscapeJSON(encoded []byte) string {
	var escaped strings.Builder
	for _, character := range string(encoded) {
		if character == '\n' || unicode.IsGraphic(character) {
			escaped.WriteRune(character)
			continue
		}
		for _, codeUnit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, codeUnit)
		}
	}
	return escaped.String()
}

// EscapeText returns text as a quoted Go string if it has a character that is not graphic.
func EscapeText(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool {
		return !unicode.IsGraphic(character) || character == unicode.ReplacementChar
	}) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// table aligns rows in columns. A row of one cell or none ends a block of columns.
type table struct {
	*tabwriter.Writer
}

func newTable(output io.Writer) table {
	return table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
}

func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		if texts[index] = EscapeText(fmt.Sprint(cell)); texts[index] == "" {
			texts[index] = absentValue
		}
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// addLine adds a formatted line, with each string argument escaped.
func (t table) addLine(format string, arguments ...any) {
	for index, argument := range arguments {
		if text, isString := argument.(string); isString {
			arguments[index] = EscapeText(text)
		}
	}
	t.addRow(fmt.Sprintf(format, arguments...))
}

func (t table) addLines(lines []string) {
	for _, line := range lines {
		t.addRow(line)
	}
}

func formatDuration(duration time.Duration) string {
	switch {
	case duration.Abs() >= time.Minute:
		return duration.Round(time.Second).String()
	case duration.Abs() >= time.Second:
		return duration.Round(100 * time.Millisecond).String()
	default:
		return fmt.Sprintf("%.1fms", duration.Seconds()*1000)
	}
}

// formatTime returns "" for the zero time.
func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.UTC().Format(time.RFC3339)
}
