// Package mediasim runs seeded fault schedules against internal/media in virtual time, and compares each event of each viewer
// with what the publishers wrote. It consists of tests. docs/simulation.md describes the classes of schedules and the commands.
package mediasim
