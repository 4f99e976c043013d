//go:build linux

package runner

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// spawnThreadCount is how many processes can be starting at once.
const spawnThreadCount = 8

// timerSlack is that of deploy/relaymesh.service. Without it, a Go timer wakes its process
// twice: epoll's timeout is rounded down to milliseconds. See journal/steady-cpu.md.
const timerSlack = 2 * time.Millisecond

// relayTimeSlice lets a relay finish a round of a storm while its data is in the cache. Linux before 6.12 ignores it.
const relayTimeSlice = 10 * time.Millisecond

// emulatorNiceIncrement keeps the emulator on time on an overloaded machine. A real network does not compete for its hosts' cores.
const emulatorNiceIncrement = -10

// schedulingPolicy holds the attributes that a child inherits from the thread that starts it.
type schedulingPolicy struct {
	niceIncrement int
	isPinned      bool // Restricts each child to one core.
}

type spawnRequest struct {
	command   *exec.Cmd
	coreIndex int
	result    chan<- error
}

// spawner starts processes that cannot outlive the lab. The kernel sends the
// parent-death signal when the starting thread exits, so the spawner owns its threads.
type spawner struct {
	requests chan spawnRequest
}

func newSpawner(policy schedulingPolicy, threadCount int) *spawner {
	s := &spawner{requests: make(chan spawnRequest)}
	for range threadCount {
		go s.serveRequests(policy)
	}
	return s
}

func (s *spawner) serveRequests(policy schedulingPolicy) {
	runtime.LockOSThread() // Never unlocked: the thread and its attributes end with the goroutine.
	var allowed unix.CPUSet
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0) // 20 minus the nice value.
	setupErr := errors.Join(err, unix.SchedGetaffinity(0, &allowed))
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 20-priority+policy.niceIncrement) // Only a decrease can fail, for lack of privilege.
	if policy.niceIncrement > 0 {
		// A SCHED_BATCH process that wakes up does not preempt the emulator that woke it. Some sandboxes refuse the call.
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: int32(20 - priority + policy.niceIncrement), Runtime: uint64(relayTimeSlice)}, 0)
		setupErr = errors.Join(setupErr, unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0))
	}
	for request := range s.requests {
		err := setupErr
		if err == nil && policy.isPinned {
			err = unix.SchedSetaffinity(0, selectCore(&allowed, request.coreIndex))
		}
		if err == nil {
			// A process group of its own keeps the terminal's SIGINT from the child.
			request.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
			err = request.command.Start()
		}
		request.result <- err
	}
}

// selectCore returns the set that holds only the allowed core at index, modulo their count.
func selectCore(allowed *unix.CPUSet, index int) *unix.CPUSet {
	var selected unix.CPUSet
	for core, remaining := 0, index%allowed.Count(); remaining >= 0; core++ {
		if allowed.IsSet(core) {
			selected.Zero()
			selected.Set(core)
			remaining--
		}
	}
	return &selected
}

// startProcess starts command. coreIndex matters only if the policy pins children.
func (s *spawner) startProcess(command *exec.Cmd, coreIndex int) (*process, error) {
	result := make(chan error)
	s.requests <- spawnRequest{command, coreIndex, result}
	if err := <-result; err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	started := &process{command: command, exited: make(chan struct{})}
	go started.waitForExit()
	return started, nil
}

// stopThreads kills every child that is still running.
func (s *spawner) stopThreads() { close(s.requests) }

// process is a child process.
type process struct {
	command *exec.Cmd
	exited  chan struct{} // Closed once command.ProcessState is set.
}

func (p *process) waitForExit() {
	_ = p.command.Wait() // ProcessState holds the status.
	close(p.exited)
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// sendSignal has no effect after the exit.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

func (p *process) killAndWait() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// readUsage returns the CPU time so far, and the resident set size, which is 0 after the exit.
func (p *process) readUsage() resourceUsage {
	if !p.hasExited() {
		if usage, err := readProcessUsage(p.command.Process.Pid); err == nil {
			return usage
		}
		<-p.exited
	}
	return resourceUsage{cpuTime: p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()}
}
