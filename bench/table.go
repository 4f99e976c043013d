//go:build linux

package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// figure is one row's value in one run. Lower is better.
type figure struct {
	label   string
	value   float64
	isCount bool
}

// figures lists the rows of one run. All runs of a table have the same rows.
type figures []figure

func (f *figures) addFigure(label string, value float64) {
	*f = append(*f, figure{label: label, value: value})
}

func (f *figures) addCount(label string, count int) {
	*f = append(*f, figure{label: label, value: float64(count), isCount: true})
}

// addDuration adds duration in milliseconds, or infinity for notConverged.
func (f *figures) addDuration(label string, duration time.Duration) {
	milliseconds := math.Inf(1)
	if duration != notConverged {
		milliseconds = duration.Seconds() * 1000
	}
	f.addFigure(label, milliseconds)
}

// addLatencies adds the quantiles of latencies, which it sorts and which is not empty.
func (f *figures) addLatencies(label string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, row := range []struct {
		name     string
		quantile float64
	}{{"p50", 0.5}, {"p99", 0.99}, {"max", 1}} {
		f.addDuration(fmt.Sprintf("%s %s, ms", label, row.name), getQuantile(latencies, row.quantile))
	}
}

// getQuantile returns the nearest-rank quantile of sorted, for a quantile above 0.
func getQuantile[T any](sorted []T, quantile float64) T {
	return sorted[int(math.Ceil(quantile*float64(len(sorted))))-1]
}

// column holds the runs of one system.
type column struct {
	name string
	runs []figures
}

func (c column) sortValues(row int) []float64 {
	var values []float64
	for _, run := range c.runs {
		values = append(values, run[row].value)
	}
	slices.Sort(values)
	return values
}

func (c column) getMedian(row int) float64 { return getQuantile(c.sortValues(row), 0.5) }

// formatCell returns the median (minimum-maximum) of a row.
func (c column) formatCell(row int) string {
	cell := formatNumber(c.getMedian(row))
	if values := c.sortValues(row); values[0] != values[len(values)-1] {
		cell += fmt.Sprintf(" (%s-%s)", formatNumber(values[0]), formatNumber(values[len(values)-1]))
	}
	return cell
}

func formatV1Share(v1Share float64) string { return fmt.Sprintf("%g%% v1", 100*v1Share) }

func formatNumber(value float64) string {
	switch {
	case math.IsInf(value, 1):
		return "never"
	case math.Abs(value) >= 100:
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}

// writeTable writes a Markdown table of median (minimum-maximum). With hasBaseline,
// a cell also says how many times lower its median is than that of the first column.
func writeTable(output io.Writer, columns []column, hasBaseline bool) error {
	hasBaseline = hasBaseline && len(columns[0].runs) > 0
	columns = slices.DeleteFunc(slices.Clone(columns), func(candidate column) bool { return len(candidate.runs) == 0 })
	if len(columns) == 0 {
		return nil
	}
	cells := [][]string{{"measure"}}
	for _, listed := range columns {
		cells[0] = append(cells[0], listed.name)
	}
	for row, first := range columns[0].runs[0] {
		line := []string{first.label}
		for index, listed := range columns {
			cell := listed.formatCell(row)
			if ratio := columns[0].getMedian(row) / listed.getMedian(row); hasBaseline && index > 0 && !first.isCount && ratio > 0 && !math.IsInf(ratio, 1) {
				cell += fmt.Sprintf(", %sx", formatNumber(ratio))
			}
			line = append(line, cell)
		}
		cells = append(cells, line)
	}
	return writeCells(output, cells)
}

// writeCells writes a Markdown table whose header is the first row of cells.
func writeCells(output io.Writer, cells [][]string) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	for _, line := range slices.Insert(cells, 1, slices.Repeat([]string{"---"}, len(cells[0]))) {
		fmt.Fprintf(table, "| %s\t|\n", strings.Join(line, "\t| "))
	}
	return table.Flush()
}
