package config

import (
	"fmt"
	"time"
)

// Duration is a time.Duration that is not negative, and is written with a unit, such as "30s".
type Duration time.Duration

// UnmarshalText leaves d unchanged for empty text, which is that of an unset environment variable.
func (d *Duration) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		return nil
	}
	value, err := time.ParseDuration(string(text))
	if err != nil || value < 0 {
		return fmt.Errorf("expected a duration with a unit that is not negative, such as 0s, 1500ms or 2m, got %q", text)
	}
	*d = Duration(value)
	return nil
}

// MarshalText is the inverse of UnmarshalText.
func (d Duration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }
