package world

import "time"

// Machine runs one process at a time. Its events end with the life that scheduled them.
type Machine struct {
	Name string
	Disk *Disk
	// Skew is how wrong its clock is.
	Skew time.Duration
	// AfterEvent, if set, runs after each of the life's events.
	AfterEvent func()
	// AtDeath, if set, runs when the life ends, to release what the simulator itself would otherwise leak.
	AtDeath func()

	world  *World
	boot   func() error
	life   int
	up     bool
	paused bool
	held   []func()
	tasks  []*task
	// waiters are those of its tasks that wait in its Runtime.
	waiters []waiter
	// Stopped is why the process last stopped by itself.
	Stopped error
}

// NewMachine returns a machine that is down. Start runs boot.
func (w *World) NewMachine(name string, boot func() error) *Machine {
	machine := &Machine{Name: name, Disk: NewDisk(w), world: w, boot: boot}
	w.machines = append(w.machines, machine)
	return machine
}

// Up reports whether the process is running or paused.
func (m *Machine) Up() bool { return m.up }

// Alive returns a function that reports whether the current life still lasts.
func (m *Machine) Alive() func() bool {
	life := m.life
	return func() bool { return m.up && m.life == life }
}

// Now reads the machine's clock.
func (m *Machine) Now() time.Time { return epoch.Add(m.world.now + m.Skew) }

// Start starts the process, unless it is up.
func (m *Machine) Start() {
	if m.up {
		return
	}
	m.world.Note("%s starts", m.Name)
	m.up, m.Stopped = true, nil
	m.Disk.reconnect()
	if err := m.boot(); err != nil {
		m.Fail(err)
	}
}

// Kill ends the process. What it wrote and did not sync stays, until the power fails.
func (m *Machine) Kill() {
	if m.AtDeath != nil {
		m.AtDeath()
	}
	m.life++
	m.up, m.paused, m.held, m.AfterEvent, m.AtDeath = false, false, nil, nil, nil
	tasks := m.tasks
	m.tasks, m.waiters = nil, nil
	for _, t := range tasks {
		// Not at once, since the task may be the one that is running.
		m.world.After(0, t.end)
	}
}

// Fail is a process stopping itself.
func (m *Machine) Fail(err error) {
	m.world.Note("%s stops: %v", m.Name, err)
	m.Stopped = err
	m.Kill()
}

// LosePower ends the process, and loses some of what it did not sync.
func (m *Machine) LosePower() {
	m.Kill()
	m.Disk.LosePower()
}

// Pause holds the process's events until Resume.
func (m *Machine) Pause() { m.paused = m.up }

// Resume ends a pause.
func (m *Machine) Resume() {
	held := m.held
	m.paused, m.held = false, nil
	for _, event := range held {
		m.After(0, event)
	}
}

// After schedules an event for the current life.
func (m *Machine) After(delay time.Duration, event func()) {
	life := m.life
	m.world.After(delay, func() { m.run(life, event) })
}

// Every repeats an event for the current life. Like a ticker, it skips what a pause made it miss.
func (m *Machine) Every(interval time.Duration, event func()) {
	m.After(m.world.Between(interval, interval+interval/10), func() {
		m.Every(interval, event)
		event()
	})
}

func (m *Machine) run(life int, event func()) {
	switch {
	case !m.up || life != m.life:
	case m.paused:
		m.held = append(m.held, event)
	default:
		event()
		m.resumeReady()
		if m.AfterEvent != nil {
			m.AfterEvent()
		}
	}
}

// Go does work some time later, as another thread that waits for the disk would, and runs done later still.
// If work fails, the process stops.
func (m *Machine) Go(work func() error, done func()) {
	m.After(m.Disk.Latency(), func() {
		if err := work(); err != nil {
			m.Fail(err)
			return
		}
		m.After(m.world.Between(0, 200*time.Microsecond), done)
	})
}
