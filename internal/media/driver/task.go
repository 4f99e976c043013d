package driver

// Task is a call that is deferred until the loop is outside all state machines and handlers.
type Task struct {
	loop        *Loop
	run         func()
	isScheduled bool
}

// NewTask is safe for concurrent use.
func (l *Loop) NewTask(run func()) *Task { return &Task{loop: l, run: run} }

// Schedule makes sure that the task runs once more, usually before the output of this round. It does not allocate.
func (t *Task) Schedule() {
	if !t.isScheduled {
		t.isScheduled = true
		t.loop.tasks.pushItems(t)
	}
}
