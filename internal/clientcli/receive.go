package clientcli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/relaymesh/relaymesh/client"
	"github.com/relaymesh/relaymesh/internal/admin/console"
)

// OutputFlags select the format and the number of output lines.
type OutputFlags struct {
	JSON  bool `help:"Print one JSON object per line."`
	Count uint `placeholder:"COUNT" help:"Exit after this many lines (default: no limit)."`
}

type eventRecord struct {
	Type          string    `json:"type"`
	Time          time.Time `json:"time"`
	Name          string    `json:"name"`
	PublicationID uint64    `json:"publication_id"`
}

type frameRecord struct {
	Time          time.Time `json:"time"`
	PublicationID uint64    `json:"publication_id"`
	Group         uint64    `json:"group"`
	Index         int       `json:"index"`
	Text          *string   `json:"text,omitempty"`   // If the payload is UTF-8.
	Base64        []byte    `json:"base64,omitempty"` // Otherwise.
	MayBeRepeated bool      `json:"may_be_repeated,omitempty"`
}

// Watch prints a line for each start and end of a broadcast under prefix.
func (f OutputFlags) Watch(ctx context.Context, mesh *client.Client, prefix string, output io.Writer) error {
	return f.printLines(ctx, output, func(ctx context.Context, printLine linePrinter) error {
		return mesh.Watch(ctx, prefix, func(events []client.Event) {
			for _, event := range events {
				record := eventRecord{Type: "ended", Time: time.Now(), Name: event.Name, PublicationID: event.PublicationID}
				if event.IsActive {
					record.Type = "active"
				}
				printLine(record, record.Type+" "+quoteUnprintable(event.Name))
			}
		})
	})
}

// SubscribeFlags configure the subscribe command.
type SubscribeFlags struct {
	OutputFlags
	RequireVerified bool `help:"Fail if a plain moq-lite-04 session on the route could have hidden a loss."`
}

// Subscribe prints a line for each frame of a track to output, and logs the result of each publisher to diagnostics.
func (f SubscribeFlags) Subscribe(ctx context.Context, mesh *client.Client, name, trackName string, output, diagnostics io.Writer) error {
	logger := slog.New(slog.NewTextHandler(diagnostics, nil))
	if f.JSON {
		logger = slog.New(slog.NewJSONHandler(diagnostics, nil))
	}
	lines := newBurstWriter(output)
	err := f.printLines(ctx, lines, func(ctx context.Context, printLine linePrinter) error {
		options := client.SubscribeOptions{
			RequiresVerification: f.RequireVerified,
			OnReport: func(report client.Report) {
				_ = lines.finishBurst() // The last call returns the error.
				logger.Info("the track of a publisher has ended",
					"result", report.Result.String(), "skipped_frames", report.HasSkipped, "publication_id", report.PublicationID)
			},
		}
		warnOfRepeats := sync.OnceFunc(func() { logger.Warn("frames may be repeated after an interruption at a plain moq-lite-04 session") })
		_, err := mesh.SubscribeWithOptions(ctx, name, trackName, options, func(frame client.Frame) {
			if frame.IsRepeated {
				return
			}
			if frame.MayBeRepeated {
				warnOfRepeats()
			}
			if text := string(frame.Payload); f.JSON {
				printLine(describeFrame(frame, text), "")
			} else {
				printLine(nil, quoteUnprintable(text))
			}
		})
		return cmp.Or(lines.finishBurst(), err)
	})
	if errors.Is(err, client.ErrTrackNotFound) {
		return fmt.Errorf("broadcast %q has no track %q", name, trackName)
	}
	return err
}

func describeFrame(frame client.Frame, text string) frameRecord {
	record := frameRecord{
		Time: time.Now(), PublicationID: frame.PublicationID, Group: frame.Group, Index: frame.Index, MayBeRepeated: frame.MayBeRepeated,
	}
	if utf8.ValidString(text) {
		record.Text = &text
	} else {
		record.Base64 = frame.Payload
	}
	return record
}

// linePrinter prints record with --json, and text without.
type linePrinter func(record any, text string)

var errCountReached = errors.New("line count reached")

// printLines is printLinesBlocking, but does not wait for a write to output that is blocked when ctx is done.
func (f OutputFlags) printLines(ctx context.Context, output io.Writer, run func(context.Context, linePrinter) error) error {
	result := make(chan error, 2)
	defer context.AfterFunc(ctx, func() { time.AfterFunc(interruptionTimeout, func() { result <- context.Cause(ctx) }) })()
	go func() { result <- f.printLinesBlocking(ctx, output, run) }()
	return <-result
}

// printLinesBlocking calls run, and cancels it after f.Count lines or a write error.
func (f OutputFlags) printLinesBlocking(ctx context.Context, output io.Writer, run func(context.Context, linePrinter) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var lineCount uint
	err := run(ctx, func(record any, text string) {
		if ctx.Err() != nil {
			return
		}
		var err error
		if f.JSON {
			text, err = encodeJSONLine(record)
		}
		if err == nil {
			_, err = fmt.Fprintln(output, text)
		}
		if lineCount++; err != nil {
			cancel(err)
		} else if lineCount == f.Count {
			cancel(errCountReached)
		}
	})
	if errors.Is(err, errCountReached) {
		return nil
	}
	return err
}

func encodeJSONLine(record any) (string, error) {
	encoded, err := json.Marshal(record)
	return console.EscapeJSON(encoded), err
}

// quoteUnprintable returns text as a quoted Go string unless it is UTF-8 with only graphic characters and tabs.
func quoteUnprintable(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool {
		return character != '\t' && !strconv.IsGraphic(character)
	}) {
		return text
	}
	return strconv.QuoteToGraphic(text)
}
