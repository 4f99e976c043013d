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
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaymesh/relaymesh/internal/lab/history"
	"github.com/relaymesh/relaymesh/internal/wait"
)

// resultFileNames are the only files that a host serves.
var resultFileNames = []string{history.FileName, history.MeasurementsFileName}

// GetHostDirectory returns where the first host, whose output is in outputDirectory, keeps the results of host hostIndex.
func GetHostDirectory(outputDirectory string, hostIndex int) string {
	if hostIndex == 0 {
		return outputDirectory
	}
	return filepath.Join(outputDirectory, fmt.Sprint("host-", hostIndex))
}

// exchangeResults copies the results of all hosts to the first. The others serve theirs until the first has closed its port.
func (r *run) exchangeResults(ctx context.Context) error {
	r.progress.beginStage("copying the results to the first host", 0)
	r.cluster.resultDirectory = r.options.OutputDirectory
	close(r.cluster.resultsWritten)
	ctx, cancel := context.WithTimeout(ctx, 2*r.options.ReadyTimeout)
	defer cancel()
	if r.options.HostIndex > 0 {
		for wait.Sleep(ctx, 100*time.Millisecond) {
			if _, err := r.cluster.fetchStatus(ctx, r.options.Hosts[0]); errors.Is(err, syscall.ECONNREFUSED) {
				break
			}
		}
		return nil
	}
	var downloads errgroup.Group
	for index, host := range r.cluster.others {
		for _, name := range resultFileNames {
			downloads.Go(func() error {
				return r.cluster.downloadResult(ctx, host, GetHostDirectory(r.options.OutputDirectory, index+1), name)
			})
		}
	}
	if err := downloads.Wait(); err != nil {
		return fmt.Errorf("the run is not checked: %w; copy the hosts' directories, and pass their histories to `relaymesh lab check`", err)
	}
	return nil
}

// serveResult answers once the run has ended.
func (c *cluster) serveResult(writer http.ResponseWriter, request *http.Request) {
	name := request.PathValue("name")
	if !slices.Contains(resultFileNames, name) {
		http.NotFound(writer, request)
		return
	}
	select {
	case <-c.resultsWritten:
		http.ServeFile(writer, request, filepath.Join(c.resultDirectory, name))
	case <-request.Context().Done():
		http.Error(writer, "the run has not ended", http.StatusServiceUnavailable)
	}
}

func (c *cluster) downloadResult(ctx context.Context, host netip.AddrPort, directory, name string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+host.String()+"/"+name, nil)
	if err = errors.Join(err, os.MkdirAll(directory, 0o755)); err != nil {
		return err
	}
	response, err := (&http.Client{Transport: c.client.Transport}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s has status %s", request.URL, response.Status)
	}
	file, err := os.Create(filepath.Join(directory, name))
	if err != nil {
		return err
	}
	_, err = io.Copy(file, response.Body)
	return errors.Join(err, file.Close())
}
