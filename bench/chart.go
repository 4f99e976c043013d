//go:build linux

package main

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"

	"github.com/go-analyze/charts"
)

const panelWidth, panelHeight = 440, 250

type chartCommand struct {
	Table []byte `arg:"" type:"filecontent" help:"CSV file with the output of the growth command."`
}

func (c *chartCommand) Run() error {
	runs, err := parseGrowthTable(c.Table)
	if err != nil {
		return err
	}
	content, err := drawGrowthChart(runs)
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(content)
	return err
}

// growthRun is a row of the growth table whose size is RELAYSxNAMES.
type growthRun struct {
	relayCount, nameCount int
	hasPassed             bool
	values                map[string]float64 // By column, without the empty cells.
}

func parseGrowthTable(content []byte) ([]growthRun, error) {
	rows, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 || !slices.Equal(rows[0], growthHeader) {
		return nil, fmt.Errorf("the table does not begin with the header %q", growthHeader)
	}
	var runs []growthRun
	for rowIndex, row := range rows[1:] {
		relayCount, nameCount, isValid := parseSize(row[0])
		if !isValid {
			continue
		}
		run := growthRun{relayCount, nameCount, row[len(row)-1] == passedVerdict, map[string]float64{}}
		for index, cell := range row[1 : len(row)-1] {
			if cell == "" {
				continue
			}
			if run.values[growthHeader[index+1]], err = strconv.ParseFloat(cell, 64); err != nil {
				return nil, fmt.Errorf("row %d, column %s: %w", rowIndex+2, growthHeader[index+1], err)
			}
		}
		runs = append(runs, run)
	}
	if len(runs) == 0 {
		return nil, fmt.Errorf("none of the table's %d rows has a size of the form RELAYSxNAMES", len(rows)-1)
	}
	return runs, nil
}

// sweep holds runs that differ in one dimension, by their size in it.
type sweep struct {
	title      string
	runsBySize map[int][]growthRun
}

// selectSweep returns the runs at the value of the fixed dimension that has the most sizes of the varied one.
func selectSweep(runs []growthRun, titleFormat string, getSizes func(growthRun) (varied, fixed int)) (longest sweep) {
	runsByFixedSize := map[int]map[int][]growthRun{}
	for _, run := range runs {
		varied, fixed := getSizes(run)
		if runsByFixedSize[fixed] == nil {
			runsByFixedSize[fixed] = map[int][]growthRun{}
		}
		runsBySize := runsByFixedSize[fixed]
		if runsBySize[varied] = append(runsBySize[varied], run); len(runsBySize) > len(longest.runsBySize) {
			longest = sweep{fmt.Sprintf(titleFormat, fixed), runsBySize}
		}
	}
	return longest
}

// listMedians returns the median of column at each size, or the chart's null value where no run has it.
func (s sweep) listMedians(column string, v1Share float64) (medians []float64) {
	for _, size := range slices.Sorted(maps.Keys(s.runsBySize)) {
		var values []float64
		for _, run := range s.runsBySize[size] {
			if value, exists := run.values[column]; exists && run.values[v1ShareColumn] == v1Share {
				values = append(values, value)
			}
		}
		median := charts.GetNullValue()
		if slices.Sort(values); len(values) > 0 {
			median = getQuantile(values, 0.5)
		}
		medians = append(medians, median)
	}
	return medians
}

// listLabels returns the sizes, with an asterisk for those at which a run failed.
func (s sweep) listLabels() (labels []string) {
	for _, size := range slices.Sorted(maps.Keys(s.runsBySize)) {
		label := strconv.Itoa(size)
		if slices.ContainsFunc(s.runsBySize[size], func(run growthRun) bool { return !run.hasPassed }) {
			label += "*"
		}
		labels = append(labels, label)
	}
	return labels
}

// drawGrowthChart returns an SVG with one column of panels for the relay count and one for the name count.
func drawGrowthChart(runs []growthRun) ([]byte, error) {
	sweeps := []sweep{
		selectSweep(runs, "relays, at %d names", func(run growthRun) (int, int) { return run.relayCount, run.nameCount }),
		selectSweep(runs, "names, at %d relays", func(run growthRun) (int, int) { return run.nameCount, run.relayCount }),
	}
	measures := []struct{ column, title string }{
		{endsColumn, "Storm of ends, p99 in ms"}, {startsColumn, "Storm of starts, p99 in ms"}, {coldColumn, "Cold table, ms"},
		{steadyCoresColumn, "Steady load, cores of all relays"}, {medianRSSColumn, "Median RSS, MiB"},
	}
	v1Shares := map[float64]bool{}
	for _, run := range runs {
		v1Shares[run.values[v1ShareColumn]] = true
	}
	// Blue and orange are distinct under the common colour vision deficiencies.
	theme := charts.GetTheme(charts.ThemeLight).WithSeriesColors([]charts.Color{charts.ParseColor("#0072b2"), charts.ParseColor("#e69f00"), charts.ParseColor("#666666")})
	painter := charts.NewPainter(charts.PainterOptions{
		OutputFormat: charts.ChartOutputSVG, Width: len(sweeps) * panelWidth, Height: len(measures) * panelHeight,
	})
	for row, measure := range measures {
		for column, drawn := range sweeps {
			panel := charts.LineChartOption{
				Theme: theme, Padding: charts.NewBoxEqual(14), Symbol: charts.Symbol{Shape: charts.SymbolDot},
				Title:  charts.TitleOption{Text: measure.title},
				Legend: charts.LegendOption{Offset: charts.OffsetRight, Show: new(row == 0)},
				XAxis:  charts.XAxisOption{Labels: drawn.listLabels(), Title: drawn.title},
				YAxis:  []charts.YAxisOption{{Min: new(0.0), PreferNiceIntervals: new(true), ValueFormatter: formatNumber}},
			}
			for _, v1Share := range slices.Sorted(maps.Keys(v1Shares)) {
				panel.SeriesList = append(panel.SeriesList, charts.LineSeries{Name: formatV1Share(v1Share), Values: drawn.listMedians(measure.column, v1Share)})
			}
			box := charts.NewBox(column*panelWidth, row*panelHeight, (column+1)*panelWidth, (row+1)*panelHeight)
			if err := painter.Child(charts.PainterBoxOption(box)).LineChart(panel); err != nil {
				return nil, err
			}
		}
	}
	return painter.Bytes()
}
