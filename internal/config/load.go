package config

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// Flags is the part of a kong command that configures a relay:
//
//	type relayCommand struct{ config.Flags }
type Flags struct {
	File string `name:"config" env:"RELAYMESH_CONFIG" placeholder:"FILE" help:"TOML configuration file. Environment variables and flags override it."`
	// Overrides holds the values of flags and environment variables. A zero
	// value overrides the file only if kong parsed it.
	Overrides Settings `embed:""`

	// overrideSources maps a key to the flag or environment variable that set it.
	overrideSources map[string]string
}

// AfterApply is the kong hook that records which settings were given.
func (f *Flags) AfterApply(parsed *kong.Context) error {
	f.overrideSources = map[string]string{}
	for _, flag := range parsed.Flags() {
		switch {
		case slices.ContainsFunc(parsed.Path, func(element *kong.Path) bool { return element.Flag == flag }):
			f.overrideSources[flag.Name] = "--" + flag.Name
		case len(flag.Envs) == 0:
		case os.Getenv(flag.Envs[0]) != "":
			f.overrideSources[flag.Name] = flag.Envs[0]
		default:
			// An empty variable counts as unset. Otherwise an empty
			// RELAYMESH_ANONYMOUS_PUT would be the prefix of every name.
			flag.Target.SetZero()
		}
	}
	f.Overrides.DeniedClients = expandLists(f.Overrides.DeniedClients)
	for key, values := range map[string]*[]string{"token-audience": &f.Overrides.TokenAudiences, "token-issuer": &f.Overrides.TokenIssuers} {
		if f.overrideSources[key] != "--"+key { // Unlike a variable, a flag can be repeated.
			*values = expandLists(*values)
		}
	}
	return nil
}

// expandLists returns both readings of each value: one name, which may contain commas, and a list of names.
func expandLists(values []string) []string {
	names := slices.Clone(values)
	for item := range strings.FieldsFuncSeq(strings.Join(values, ","), func(character rune) bool { return character == ',' || character == '\n' }) {
		if name := strings.TrimSpace(item); name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// LoadSettings reads the file, applies the overrides and validates the result. Each
// line of the error names a key and the file line, flag or variable that set
// it. LoadSettings does not modify f, so a reload calls it again.
func (f *Flags) LoadSettings() (Settings, error) {
	settings := NewSettings()
	sources := map[string]string{}
	if f.File != "" {
		var err error
		if sources, err = decodeFile(f.File, &settings); err != nil {
			return Settings{}, err
		}
	}
	overrides, target := reflect.ValueOf(f.Overrides), reflect.ValueOf(&settings).Elem()
	for key, field := range iterateFields {
		value := overrides.FieldByIndex(field.Index)
		if source, given := f.overrideSources[key]; given || !value.IsZero() {
			target.FieldByIndex(field.Index).Set(value)
			sources[key] = source
		}
	}
	settings.applyListenDefaults()

	var errs []error
	for _, invalid := range settings.findKeyErrors() {
		switch source := sources[invalid.key]; source {
		case "":
			errs = append(errs, invalid)
		case "--" + invalid.key:
			errs = append(errs, fmt.Errorf("--%w", invalid))
		default:
			errs = append(errs, fmt.Errorf("%s: %w", source, invalid))
		}
	}
	if len(errs) > 0 {
		return Settings{}, errors.Join(errs...)
	}
	return settings, nil
}

// iterateFields yields each key with its field of Settings.
func iterateFields(yield func(string, reflect.StructField) bool) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Settings]()) {
		if key := field.Tag.Get("toml"); key != "" && !yield(key, field) {
			return
		}
	}
}
