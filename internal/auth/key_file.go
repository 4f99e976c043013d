package auth

import (
	"bytes"
	"cmp"
	"crypto/rsa"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"

	"github.com/relaymesh/relaymesh/internal/textfile"
)

// KeyOperation is a value of a JWK's key_ops member.
type KeyOperation string

// The operations for which keys are loaded.
const (
	OperationSign   KeyOperation = "sign"
	OperationVerify KeyOperation = "verify"
)

// LoadKeys reads files that each hold a JWK or a JWK set, as JSON or as base64url of JSON. skipReasons has
// an error for each key that is unusable for operation (RFC 7517, 5). A file that lists keys needs a usable one.
func LoadKeys(paths []string, operation KeyOperation) (keys KeySet, skipReasons []error, err error) {
	for _, path := range paths {
		content, err := textfile.ReadFile(path)
		if err != nil {
			return nil, nil, fmt.Errorf("token key: %w", err)
		}
		fileKeys, fileSkipReasons, err := ParseKeys(content, operation)
		if err == nil && len(fileKeys) == 0 && len(fileSkipReasons) > 0 {
			err = newNoKeyError(fileSkipReasons)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("token key %q: expected a JWK or JWK set, as `relaymesh token key` creates: %w", path, err)
		}
		keys = append(keys, fileKeys...)
		for _, reason := range fileSkipReasons {
			skipReasons = append(skipReasons, fmt.Errorf("%s: %w", path, reason))
		}
	}
	return keys, skipReasons, nil
}

func newNoKeyError(skipReasons []error) error {
	return errors.Join(errors.New("the file holds no signature key that is usable"), errors.Join(skipReasons...))
}

// ParseKeys reads a JWK or a JWK set. A set without a usable key is valid, so that its last key can be revoked.
func ParseKeys(content []byte, operation KeyOperation) (keys KeySet, skipReasons []error, err error) {
	objects, isSet, err := parseKeyObjects(content)
	if err != nil {
		return nil, nil, err
	}
	for index, object := range objects {
		label := fmt.Sprintf("key %d (kid is %s)", index+1, object.describeMember("kid"))
		key, err := parseKey(object, operation)
		if err != nil {
			skipReasons = append(skipReasons, fmt.Errorf("%s: %w", label, err))
			continue
		}
		// Only the operator writes a scope. Skipping its key would close a tenant's sessions for a typing error.
		if key.scope, err = parseScope(object); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", label, err)
		}
		keys = append(keys, key)
	}
	if len(keys) == 0 && !isSet {
		return nil, nil, newNoKeyError(skipReasons)
	}
	return keys, skipReasons, nil
}

func parseKeyObjects(content []byte) (objects []jsonObject, isSet bool, err error) {
	if decoded, err := base64.RawURLEncoding.DecodeString(string(bytes.Trim(content, "= \t\r\n"))); err == nil {
		content = decoded
	}
	var file jsonObject
	if err := json.Unmarshal(content, &file); err != nil || file["keys"] == nil {
		return []jsonObject{file}, false, err
	}
	if json.Unmarshal(file["keys"], &objects) != nil { // The error must not quote a secret.
		return nil, true, errors.New("keys is not a list of objects with unique member names")
	}
	return objects, true, nil
}

func parseKey(object jsonObject, operation KeyOperation) (key Key, err error) {
	if object["kty"] == nil && object["k"] != nil { // Early versions of moq-token omit the type of a secret.
		object["kty"] = json.RawMessage(`"oct"`)
	}
	members := make(map[string]*json.RawMessage, len(object)) // Only a pointer is encoded as it is.
	for name, value := range object {
		members[name] = &value
	}
	encoded, err := json.Marshal(members)
	if err = cmp.Or(checkPurpose(object, operation), err, key.UnmarshalJSON(encoded)); err != nil {
		return Key{}, err
	}
	key.Algorithm = normalizeAlgorithm(key.Algorithm)
	if key.Algorithm != "" && !slices.Contains(signatureAlgorithms, jose.SignatureAlgorithm(key.Algorithm)) {
		return Key{}, fmt.Errorf("alg is %.64q, expected one of %v", key.Algorithm, signatureAlgorithms)
	}
	return key, key.checkSize()
}

func checkPurpose(key jsonObject, operation KeyOperation) error {
	use, operations := "sig", []KeyOperation{operation}
	// Some libraries write null for an unset member, which Unmarshal ignores for a string and not for a list.
	if value := key["use"]; value != nil && (json.Unmarshal(value, &use) != nil || use != "sig" && use != "") {
		return fmt.Errorf(`use is %s, expected "sig"`, key.describeMember("use"))
	}
	if value := key["key_ops"]; value != nil && string(value) != "null" {
		if json.Unmarshal(value, &operations) != nil || !slices.Contains(operations, operation) {
			return fmt.Errorf("key_ops is %s, expected a list with %q", key.describeMember("key_ops"), operation)
		}
	}
	return nil
}

// parseScope returns nil if the key has no scope.
func parseScope(key jsonObject) (*Grant, error) {
	var scope jsonObject
	if err := cmp.Or(key.checkSpelling("scope"), key.decodeMember("scope", "an object", &scope)); err != nil || scope == nil {
		return nil, err
	}
	for name := range scope {
		if !slices.Contains(grantMembers, name) && name != "push" && name != "listen" { // moq-lite-04 has neither operation.
			return nil, fmt.Errorf("scope has the member %.64q, expected only %v", name, grantMembers)
		}
	}
	grant, err := scope.decodeGrant()
	if err != nil {
		return nil, fmt.Errorf("scope: %w", err)
	}
	return &grant, nil
}

func (k Key) checkSize() error {
	switch material := k.getVerificationKey().(type) {
	case []byte:
		// go-jose verifies only with a secret of at least the hash's size.
		if minBytes := max(minSecretBytes, map[string]int{"HS384": 48, "HS512": 64}[k.Algorithm]); len(material) < minBytes {
			return fmt.Errorf("it has %d bytes, the minimum is %d", len(material), minBytes)
		}
	case *rsa.PublicKey:
		if material.N.BitLen() < minRSABits {
			return fmt.Errorf("it has %d bits, the minimum is %d", material.N.BitLen(), minRSABits)
		}
	}
	return nil
}
