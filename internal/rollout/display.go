package rollout

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/relaymesh/relaymesh/internal/admin/console"
)

const (
	// activityInterval is how long output that is not a terminal stays silent during a wait.
	activityInterval = 15 * time.Second
	progressBarWidth = 20
	eraseLine        = "\r\x1b[K"
)

// display prints one line per event. On a terminal, a last line shows the current activity.
type display struct {
	output       io.Writer
	lastLineTime time.Time
	// terminalWidth is 0 if output is not a terminal.
	terminalWidth int
}

func newDisplay(output io.Writer) display {
	d := display{output: output}
	if file, isFile := output.(*os.File); isFile {
		d.terminalWidth, _, _ = term.GetSize(int(file.Fd()))
	}
	return d
}

func (d *display) printLine(format string, arguments ...any) {
	d.clearActivity()
	d.lastLineTime = time.Now()
	fmt.Fprintln(d.output, d.lastLineTime.Format(time.TimeOnly), console.EscapeText(fmt.Sprintf(format, arguments...)))
}

func (d *display) printProgress(replacedCount, totalCount, failureCount int, batchDuration time.Duration) {
	bar := strings.Repeat("#", progressBarWidth*replacedCount/max(1, totalCount))
	d.printLine("[%-*s] %d of %d replaced, %d failed; the batch took %v",
		progressBarWidth, bar, replacedCount, totalCount, failureCount, batchDuration.Round(100*time.Millisecond))
}

func (d *display) showActivity(text string) {
	if d.terminalWidth > 0 {
		fmt.Fprintf(d.output, "%s%.*s", eraseLine, d.terminalWidth-1, console.EscapeText(text))
	} else if time.Since(d.lastLineTime) >= activityInterval {
		d.printLine("%s", text)
	}
}

func (d *display) clearActivity() {
	if d.terminalWidth > 0 {
		fmt.Fprint(d.output, eraseLine)
	}
}
