package config

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/relaymesh/relaymesh/internal/logging"
	"github.com/relaymesh/relaymesh/internal/textfile"
)

// decodeFile decodes the TOML file at path into settings and resolves relative
// file paths against its directory. It returns "PATH:LINE" for each key.
func decodeFile(path string, settings *Settings) (map[string]string, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read configuration file: %w", err)
	}
	sources, err := locateKeys(path, content)
	if err != nil {
		return nil, err
	}
	if err := toml.Unmarshal(content, settings); err != nil {
		line, message := DescribeDecodeError(err)
		return nil, fmt.Errorf("%s:%d: %s", path, line, message)
	}
	files := settings.listFilePaths()
	if settings.AccessLog != "" && settings.AccessLog != logging.StandardOutput {
		files = append(files, filePath{"access-log", &settings.AccessLog})
	}
	if settings.Source != "" && !IsURL(settings.Source) {
		files = append(files, filePath{"source", &settings.Source})
	}
	for _, file := range files {
		if !filepath.IsAbs(*file.path) {
			*file.path = filepath.Join(filepath.Dir(path), *file.path)
		}
	}
	return sources, nil
}

// locateKeys returns "PATH:LINE" for each key, or an error for unknown keys and
// values of the wrong type. It stops at a syntax error, which toml.Unmarshal reports.
func locateKeys(path string, content []byte) (map[string]string, error) {
	fields := maps.Collect(iterateFields)
	sources := map[string]string{}
	var errs []error
	var parser unstable.Parser
	parser.Reset(content)
	for parser.NextExpression() {
		expression := parser.Expression()
		var parts []string
		var source string
		for iterator := expression.Key(); iterator.Next(); {
			parts = append(parts, string(iterator.Node().Data))
			source = fmt.Sprintf("%s:%d", path, parser.Shape(iterator.Node().Raw).Start.Line)
		}
		key := strings.Join(parts, ".")
		sources[key] = source
		field, known := fields[key]
		normalizedKey := strings.ReplaceAll(strings.ToLower(key), "_", "-")
		switch {
		case expression.Kind != unstable.KeyValue:
			errs = append(errs, fmt.Errorf("%s: unknown table %q; all keys are at the top level", source, key))
		case known:
			if expected, matches := matchValueType(field.Type, expression.Value()); !matches {
				errs = append(errs, fmt.Errorf("%s: %s: expected %s", source, key, expected))
			}
		default:
			suggestion := ""
			for _, candidate := range []string{normalizedKey, strings.TrimSuffix(normalizedKey, "s")} {
				if _, known := fields[candidate]; known {
					suggestion = fmt.Sprintf("; did you mean %q?", candidate)
				}
			}
			errs = append(errs, fmt.Errorf("%s: unknown key %q%s", source, key, suggestion))
		}
	}
	return sources, errors.Join(errs...)
}

// matchValueType describes the TOML type of fieldType and reports whether value has it.
func matchValueType(fieldType reflect.Type, value *unstable.Node) (description string, matches bool) {
	switch fieldType {
	case reflect.TypeFor[bool]():
		return "true or false", value.Kind == unstable.Bool
	case reflect.TypeFor[int]():
		return "an integer", value.Kind == unstable.Integer
	case reflect.TypeFor[[]string]():
		matches = value.Kind == unstable.Array
		for elements := value.Children(); matches && elements.Next(); {
			matches = elements.Node().Kind == unstable.String
		}
		return `an array of strings, such as ["a", "b"]`, matches
	default:
		return "a quoted string", value.Kind == unstable.String
	}
}

// DescribeDecodeError returns a TOML decoder's error with its key, and with its line, which is 1 if it has none.
func DescribeDecodeError(err error) (line int, message string) {
	line, message = 1, strings.TrimPrefix(err.Error(), "toml: ")
	if decodeError, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
		line, _ = decodeError.Position()
		if key := decodeError.Key(); len(key) > 0 {
			message = strings.Join(key, ".") + ": " + message
		}
	}
	return line, message
}
