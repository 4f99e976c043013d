//go:build linux

package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/wait"
)

const (
	resultPollInterval = 100 * time.Millisecond
	// After the end, a host is lost once lostHostRequestCount requests in a row have failed, over at least lostHostTimeout.
	// The count keeps a pause of the first host from losing the others.
	lostHostTimeout, lostHostRequestCount = 10 * time.Second, 5
)

var errHostLost = errors.New("the host does not answer")

// GetHostDirectory returns where the first host, whose output is in outputDirectory, keeps the results of host hostIndex.
func GetHostDirectory(outputDirectory string, hostIndex int) string {
	if hostIndex == 0 {
		return outputDirectory
	}
	return filepath.Join(outputDirectory, fmt.Sprint("host-", hostIndex))
}

// resultCopier copies the results of all hosts to the first.
type resultCopier struct {
	copies errgroup.Group
	// cancels is indexed like cluster.others.
	cancels []context.CancelCauseFunc
}

// startCopies follows each other host's history as it grows, so that a host that is lost leaves all but its last lines.
func (r *run) startCopies(ctx context.Context) *resultCopier {
	copier := &resultCopier{}
	for index, host := range r.cluster.others {
		hostContext, cancel := context.WithCancelCause(ctx)
		copier.cancels = append(copier.cancels, cancel)
		copier.copies.Go(func() error {
			defer cancel(nil)
			err := r.cluster.copyResults(hostContext, host, GetHostDirectory(r.options.OutputDirectory, index+1))
			if err != nil && (!r.options.ExpectsHostFaults || !errors.Is(err, errHostLost)) {
				return fmt.Errorf("host %s: %w", host, err)
			}
			return nil
		})
	}
	return copier
}

// exchangeResults completes the copies on the first host. The others serve their results until the first has closed its port.
func (r *run) exchangeResults(ctx context.Context) error {
	r.progress.beginStage("copying the results to the first host", 0)
	r.cluster.hasResults.Store(true)
	ctx, cancel := context.WithTimeout(ctx, 2*r.options.ReadyTimeout)
	defer cancel()
	if r.options.HostIndex > 0 {
		for wait.Sleep(ctx, resultPollInterval) {
			if _, err := r.cluster.fetchStatus(ctx, r.options.Hosts[0]); errors.Is(err, syscall.ECONNREFUSED) {
				break
			}
		}
		return nil
	}
	if r.copier == nil {
		r.copier = r.startCopies(ctx)
	}
	for index, host := range r.cluster.others {
		go func() { r.copier.cancels[index](r.cluster.waitForLoss(ctx, host)) }()
	}
	if err := r.copier.copies.Wait(); err != nil {
		return fmt.Errorf("the run is not checked: %w; copy the hosts' directories, and pass their histories to `relaymesh lab check`", err)
	}
	return nil
}

// waitForLoss returns errHostLost once host has not answered for lostHostTimeout, or else the cause of ctx.
func (c *cluster) waitForLoss(ctx context.Context, host netip.AddrPort) error {
	for answerTime, failureCount := getTime(), 0; wait.Sleep(ctx, resultPollInterval); {
		if _, err := c.fetchStatus(ctx, host); err == nil {
			answerTime, failureCount = getTime(), 0
		} else if failureCount++; failureCount >= lostHostRequestCount && getTime()-answerTime >= lostHostTimeout {
			return fmt.Errorf("%w: %w", errHostLost, err)
		}
	}
	return context.Cause(ctx)
}

// serveHistory serves whole flushes only, in which the lines of all relays reach the same time.
func (c *cluster) serveHistory(writer http.ResponseWriter, request *http.Request) {
	file, err := os.Open(filepath.Join(c.resultDirectory, history.FileName))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	defer file.Close()
	http.ServeContent(writer, request, "", time.Time{}, io.NewSectionReader(file, 0, c.flushedBytes.Load()))
}

func (c *cluster) serveMeasurements(writer http.ResponseWriter, request *http.Request) {
	if !c.hasResults.Load() {
		http.Error(writer, "the run has not ended", http.StatusServiceUnavailable)
		return
	}
	http.ServeFile(writer, request, filepath.Join(c.resultDirectory, history.MeasurementsFileName))
}

// copyResults repeats its requests until it has the complete results of host, or ctx ends.
func (c *cluster) copyResults(ctx context.Context, host netip.AddrPort, directory string) error {
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o755)); err != nil {
		return err
	}
	for hasMeasurements := false; ; {
		hasMeasurements = hasMeasurements || c.appendResult(ctx, host, directory, history.MeasurementsFileName) == nil
		err := c.appendResult(ctx, host, directory, history.FileName)
		if hasMeasurements && err == nil {
			return nil
		}
		if !wait.Sleep(ctx, resultPollInterval) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// appendResult appends to the copy of a file what host has written since: all of that, or after an error nothing.
func (c *cluster) appendResult(ctx context.Context, host netip.AddrPort, directory, name string) error {
	path, copiedBytes := filepath.Join(directory, name), int64(0)
	if information, err := os.Stat(path); err == nil {
		copiedBytes = information.Size()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+host.String()+"/"+name, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-", copiedBytes))
	response, err := (&http.Client{Transport: c.client.Transport}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return nil
	} else if response.StatusCode != http.StatusPartialContent {
		return fmt.Errorf("%s has status %s", request.URL, response.Status)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, response.Body); err != nil {
		err = errors.Join(err, file.Truncate(copiedBytes))
	}
	return errors.Join(err, file.Close())
}
