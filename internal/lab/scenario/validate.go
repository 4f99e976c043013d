package scenario

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

const (
	commonEventKeys = "type time_ms repeat interval_ms "
	relayTargetKeys = "relay select region share sample "
	linkTargetKeys  = "a b select region share sample "
)

// keysByEventType lists the keys that each event type takes besides commonEventKeys.
var keysByEventType = map[string]string{
	"publish":       relayTargetKeys + "name duration_ms silent",
	"unpublish":     relayTargetKeys + "name silent",
	"subscribe":     relayTargetKeys + "name count",
	"kill":          relayTargetKeys + "duration_ms version build",
	"stop":          relayTargetKeys + "duration_ms version build",
	"start":         relayTargetKeys + "version build",
	"pause":         relayTargetKeys + "duration_ms",
	"resume":        relayTargetKeys,
	"cut":           linkTargetKeys + "duration_ms one_way",
	"heal":          linkTargetKeys + "one_way",
	"impair":        linkTargetKeys + "duration_ms delay_ms jitter_ms loss mbit_s",
	"mark":          "label",
	"storm":         "ends starts silent spread_ms",
	"end_all":       "silent spread_ms",
	"upgrade":       relayTargetKeys + "version build batch_size",
	"random_faults": "duration_ms",
}

// validateKeys checks everything that does not depend on the generated topology.
func (s *Scenario) validateKeys() error {
	// The TOML decoder matches field names without regard to case, but merging does not.
	for _, key := range slices.Sorted(maps.Keys(s.locations)) {
		parts := strings.Split(key, ".")
		if last := parts[len(parts)-1]; last != strings.ToLower(last) && (parts[0] != "events" || len(parts) != 2) {
			return s.newKeyError(key, "unknown key; keys are lower case")
		}
	}
	if _, isSet := s.locations["duration_ms"]; !isSet {
		return s.newKeyError("duration_ms", "is required")
	}
	if err := s.validateRanges("", reflect.ValueOf(*s)); err != nil {
		return err
	}
	if err := s.Clients.Validate(); err != nil {
		return s.newKeyError("clients", "%v", err)
	}
	if slices.ContainsFunc(s.Topology.Versions, func(version int) bool { return version != 1 && version != 2 }) {
		return s.newKeyError("topology.versions", "is %v, expected elements 1 or 2", s.Topology.Versions)
	}
	for _, name := range s.eventNames {
		if err := s.validateEvent("events."+name, s.Events[name]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scenario) validateEvent(key string, event Event) error {
	typeKeys, isKnown := keysByEventType[event.Type]
	if !isKnown {
		return s.newKeyError(key+".type", "is %q, expected one of %s", event.Type,
			strings.Join(slices.Sorted(maps.Keys(keysByEventType)), ", "))
	}
	for field, value := range reflect.ValueOf(event).Fields() {
		if fieldKey := field.Tag.Get("toml"); !value.IsZero() && !slices.Contains(strings.Fields(commonEventKeys+typeKeys), fieldKey) {
			return s.newKeyError(key+"."+fieldKey, "does not apply to type %q", event.Type)
		}
	}
	_, hasTime := s.locations[key+".time_ms"]
	switch {
	case !hasTime:
		return s.newKeyError(key+".time_ms", "is required")
	case event.TimeMS > s.DurationMS:
		return s.newKeyError(key+".time_ms", "is %v, after duration_ms %v", event.TimeMS, s.DurationMS)
	case event.TimeMS < 0 && (event.DurationMS > 0 || event.Type != "publish" && event.Type != "subscribe" && event.Type != "mark"):
		return s.newKeyError(key+".time_ms", "is %v; the preload takes only publish, subscribe and mark, without duration_ms", event.TimeMS)
	case event.IntervalMS < 1 && (event.Repeat > 1 || event.Type == "upgrade" || event.Type == "random_faults"):
		return s.newKeyError(key+".interval_ms", "is %v, expected at least 1", event.IntervalMS)
	case event.Type == "upgrade" && event.Version == 0 && event.Build == "":
		return s.newKeyError(key+".version", "is required, unless build is set")
	}
	return s.validateRanges(key+".", reflect.ValueOf(event))
}

// validateRanges checks the fields of the struct table against their range tags.
func (s *Scenario) validateRanges(prefix string, table reflect.Value) error {
	for field, value := range table.Fields() {
		key := prefix + field.Tag.Get("toml")
		value = reflect.Indirect(value)
		var minimum, maximum float64
		if _, err := fmt.Sscan(field.Tag.Get("range"), &minimum, &maximum); err == nil && value.IsValid() {
			if number := value.Convert(reflect.TypeFor[float64]()).Float(); !(number >= minimum && number <= maximum) {
				return s.newKeyError(key, "is %v, expected %v to %v", number, minimum, maximum)
			}
		}
		var children []reflect.Value
		if value.Kind() == reflect.Struct {
			children = append(children, value)
		} else if field.Type == reflect.TypeFor[[]Link]() {
			for _, element := range value.Seq2() {
				children = append(children, element)
			}
		}
		for _, child := range children {
			if err := s.validateRanges(key+".", child); err != nil {
				return err
			}
		}
	}
	return nil
}
