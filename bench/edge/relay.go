//go:build linux

package edge

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/relaymesh/relaymesh/internal/admin"
	"github.com/relaymesh/relaymesh/internal/cpuload"
	"github.com/relaymesh/relaymesh/internal/identity"
)

// firstPort is below the ephemeral ports and above those of the lab.
const firstPort, portsPerTrial = 17000, 100

// relay is one process of the system under test.
type relay struct {
	trial                                    *trial
	index                                    int // In trial.relays and trial.processes.
	clientAddress, peerAddress, adminAddress string
	command                                  *exec.Cmd
	isDraining, hasExited                    atomic.Bool
}

// formatAddress derives the loopback address from the process ID, so that trials can run side by side.
// It derives the port from the first core, because moq-relay refuses a port that another uses on any address.
func (t *trial) formatAddress(portOffset int) string {
	core, _ := strconv.Atoi(t.RelayCores[0]) // taskset rejects any other text.
	portOffset += core % 150 * portsPerTrial
	processID := os.Getpid()
	address := netip.AddrFrom4([4]byte{127, byte(128 + processID>>16), byte(processID >> 8), byte(processID)})
	return netip.AddrPortFrom(address, uint16(firstPort+portOffset)).String()
}

// startMeasuredRelay starts a relay on RelayCores that dials parent, unless that is nil.
func (t *trial) startMeasuredRelay(parent *relay) *relay { return t.startRelay(parent, t.RelayCores) }

// startAuxiliaryRelay starts a relay that shares up to coreCount cores with the generator.
func (t *trial) startAuxiliaryRelay(parent *relay, coreCount int) *relay {
	cores := make([]string, min(coreCount, len(t.GeneratorCores)))
	for index := range cores {
		cores[index] = t.GeneratorCores[(len(t.relays)*coreCount+index)%len(t.GeneratorCores)]
	}
	return t.startRelay(parent, cores)
}

func (t *trial) startRelay(parent *relay, cores []string) *relay {
	index := len(t.relays)
	r := &relay{trial: t, index: index, clientAddress: t.formatAddress(3 * index), peerAddress: t.formatAddress(3*index + 1), adminAddress: t.formatAddress(3*index + 2)}
	arguments := r.listRelaymeshArguments(parent)
	if t.IsMoqRelay {
		arguments = r.listMoqRelayArguments(parent, len(cores))
	}
	r.command = exec.Command("taskset", slices.Concat([]string{"--cpu-list", strings.Join(cores, ","), t.Binary}, arguments)...)
	if t.ctx.Err() == nil && t.checkError(r.startProcess()) {
		t.relays = append(t.relays, r)
		_, err := t.dialSession(r, sessionOptions{onDeparture: func(*session) {}}) // It retries until the relay listens.
		t.checkError(err)
	}
	return r
}

func (r *relay) startProcess() error {
	logFile, err := os.Create(filepath.Join(r.trial.Directory, fmt.Sprintf("relay%d.log", r.index)))
	if err != nil {
		return err
	}
	defer logFile.Close()
	r.command.Stdout, r.command.Stderr = logFile, logFile
	exited, err := r.trial.processes.StartProcess(r.command)
	if err != nil {
		return err
	}
	go func() {
		<-exited
		if r.hasExited.Store(true); !r.isDraining.Load() {
			r.trial.cancel(fmt.Errorf("a relay exited; see %s", logFile.Name()))
		}
	}()
	return nil
}

func (r *relay) listRelaymeshArguments(parent *relay) []string {
	arguments := []string{
		"relay", "--dev", "--name", fmt.Sprint("relay", r.index),
		"--listen", r.clientAddress, "--peer-listen", r.peerAddress, "--admin-listen", r.adminAddress,
	}
	if parent != nil {
		arguments = append(arguments, "--peer", parent.peerAddress)
	}
	return arguments
}

// listMoqRelayArguments gives moq-relay 0.17 the idle timeout, keep-alive period and stream limit of relaymesh.
func (r *relay) listMoqRelayArguments(parent *relay, coreCount int) []string {
	pathPrefix := filepath.Join(r.trial.Directory, fmt.Sprint("relay", r.index))
	certificatePath, keyPath := pathPrefix+".crt", pathPrefix+".key"
	r.trial.checkError(writeCertificate(certificatePath, keyPath))
	arguments := append([]string{
		"--listen", r.clientAddress, "--log-level=error", "--auth-public=**", "--listen-tls-cert", certificatePath, "--listen-tls-key", keyPath,
		"--quic-idle-timeout=30s", "--quic-keep-alive=15s", "--quic-max-streams=32768", fmt.Sprint("--runtime-workers=", coreCount),
		"--connect-bind", r.peerAddress, "--connect-tls-insecure", "--connect-websocket-enabled=false",
	}, r.trial.MoqArguments...)
	if parent != nil {
		arguments = append(arguments, "--cluster-connect", "moql://"+parent.clientAddress)
	}
	return arguments
}

func writeCertificate(certificatePath, keyPath string) error {
	const lifetime = 24 * time.Hour
	authority, err := identity.CreateAuthority(2 * lifetime)
	if err != nil {
		return err
	}
	keyPair, err := authority.IssueRelay("relay", []string{"localhost"}, lifetime)
	if err != nil {
		return err
	}
	return keyPair.WriteFiles(certificatePath, keyPath)
}

func (r *relay) startDrain() {
	if r.isDraining.Store(true); r.trial.ctx.Err() == nil {
		r.trial.checkError(r.command.Process.Signal(syscall.SIGTERM))
	}
}

func (r *relay) readUsage() (cpuSeconds, residentKiB float64) {
	if r.trial.ctx.Err() != nil { // The process may not have started.
		return 0, 0
	}
	cpuTime, residentBytes := r.trial.processes.ReadUsage(r.index)
	return cpuTime.Seconds(), float64(residentBytes) / 1024
}

func (r *relay) readResidentKiB() float64 {
	_, residentKiB := r.readUsage()
	return residentKiB
}

// phaseUsage holds the duration of a phase and the CPU times in it, in seconds.
type phaseUsage struct{ elapsed, relay, otherRelays, generator float64 }

func (r *relay) readTotalUsage() phaseUsage {
	usage := phaseUsage{elapsed: readClock().Seconds(), generator: cpuload.ReadCPUTime().Seconds()}
	for _, started := range r.trial.relays {
		if cpuSeconds, _ := started.readUsage(); started == r {
			usage.relay = cpuSeconds
		} else {
			usage.otherRelays += cpuSeconds
		}
	}
	return usage
}

// measurePhase calls runPhase. With SavesProfiles, it saves the relay's CPU profile of the first Window of the phase.
func (r *relay) measurePhase(name string, runPhase func()) phaseUsage {
	if t := r.trial; t.SavesProfiles && !t.IsMoqRelay {
		saved := make(chan struct{})
		go func() {
			defer close(saved)
			client, path := admin.Client{Address: r.adminAddress}, filepath.Join(t.Directory, name)
			t.checkError(client.SaveProfile(t.ctx, fmt.Sprint("profile?seconds=", int(t.Window.Seconds())), path+".cpu.pprof"))
			t.checkError(client.SaveProfile(t.ctx, "heap", path+".heap.pprof"))
		}()
		defer func() { <-saved }()
		t.sleepFor(300 * time.Millisecond)
	}
	start := r.readTotalUsage()
	if r.trial.ctx.Err() == nil {
		r.trial.phase = fmt.Sprintf("%s, which began at %.1f s", name, start.elapsed)
	}
	runPhase()
	end := r.readTotalUsage()
	return phaseUsage{end.elapsed - start.elapsed, end.relay - start.relay, end.otherRelays - start.otherRelays, end.generator - start.generator}
}
