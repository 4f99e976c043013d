package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/relaymesh/relaymesh/internal/auth"
	"github.com/relaymesh/relaymesh/internal/textfile"
)

type tokenCommand struct {
	Key    tokenKeyCommand    `cmd:"" help:"Generate a key that signs tokens, and the public key that relays need."`
	Issue  tokenIssueCommand  `cmd:"" help:"Print a signed token."`
	Verify tokenVerifyCommand `cmd:"" help:"Verify a token and print what it grants."`
}

type tokenKeyCommand struct {
	Name      string `arg:"" optional:"" default:"token" help:"Writes NAME.jwk and, except for HS algorithms, NAME.pub.jwk. No file is overwritten."`
	Algorithm string `default:"ES256" help:"EdDSA, or ES, HS, RS or PS with 256, 384 or 512."`
}

func (c *tokenKeyCommand) Run() error {
	key, err := auth.GenerateKey(c.Algorithm)
	if err != nil {
		return err
	}
	privatePath := c.Name + ".jwk"
	if err := writeTokenKey(privatePath, key, 0o600); err != nil {
		return err
	}
	relayPath := privatePath
	if publicKey := key.Public(); publicKey.Valid() {
		relayPath = c.Name + ".pub.jwk"
		if err := writeTokenKey(relayPath, publicKey, 0o644); err != nil {
			return errors.Join(err, os.Remove(privatePath))
		}
	}
	fmt.Printf("wrote key %s: sign with --key %s, and start relays with --token-key %s\n", key.KeyID, privatePath, relayPath)
	return nil
}

func writeTokenKey(path string, key auth.Key, mode os.FileMode) error {
	content, err := json.Marshal(key)
	if err != nil {
		return err
	}
	return textfile.WriteNewFile(path, append(content, '\n'), mode)
}

type tokenIssueCommand struct {
	Key string `default:"token.jwk" placeholder:"FILE" help:"Signing key (default token.jwk)."`
	grantFlags
	Lifetime time.Duration `default:"24h" help:"Time until the token expires, which also closes its sessions."`
	Subject  string        `placeholder:"NAME" help:"The holder's name, for logs."`
	Audience string        `placeholder:"TEXT" help:"The aud claim, for relays with --token-audience."`
	Issuer   string        `placeholder:"TEXT" help:"The iss claim, for relays with --token-issuer."`
}

func (c *tokenIssueCommand) Run() error {
	if len(c.Put) == 0 && len(c.Get) == 0 {
		return errors.New(`the token would grant nothing: pass --put or --get, with "" for everything under --root`)
	}
	if c.Lifetime < time.Second {
		return fmt.Errorf("--lifetime is %s, the minimum is 1s", c.Lifetime)
	}
	keys, _, err := auth.LoadKeys([]string{c.Key}, auth.OperationSign)
	if err != nil {
		return err
	}
	if len(keys) != 1 {
		return fmt.Errorf("--key %q holds %d keys, expected one", c.Key, len(keys))
	}
	now := time.Now()
	grant := auth.NewGrant(c.Root, c.Put, c.Get)
	grant.Subject, grant.Expiry = c.Subject, now.Add(c.Lifetime)
	token, err := auth.IssueToken(keys[0], grant, c.Issuer, c.Audience, now)
	if err != nil {
		return err
	}
	_, err = fmt.Println(token)
	return err
}

type tokenVerifyCommand struct {
	Key      []string `default:"token.jwk" sep:"none" placeholder:"FILE" help:"JWK or JWK set (repeatable; default token.jwk)."`
	Audience []string `sep:"none" placeholder:"TEXT" help:"As the relay's --token-audience (repeatable)."`
	Issuer   []string `sep:"none" placeholder:"TEXT" help:"As the relay's --token-issuer (repeatable)."`
	Token    string   `arg:"" help:"The token, or - to read it from standard input."`
}

func (c *tokenVerifyCommand) Run() error {
	keys, skipReasons, err := auth.LoadKeys(c.Key, auth.OperationVerify)
	if err != nil {
		return err
	}
	for _, reason := range skipReasons {
		fmt.Fprintln(os.Stderr, "skipped", reason)
	}
	if c.Token == "-" {
		input, err := io.ReadAll(io.LimitReader(os.Stdin, 2*auth.MaxTokenBytes))
		if err != nil {
			return err
		}
		c.Token = string(input)
	}
	parties := auth.TokenParties{Audiences: c.Audience, Issuers: c.Issuer}
	grant, err := keys.VerifyToken(strings.TrimSpace(strings.TrimPrefix(c.Token, "\ufeff")), parties, time.Now())
	if err != nil {
		return err
	}
	expiry := "never"
	if !grant.Expiry.IsZero() {
		expiry = grant.Expiry.UTC().Format(time.RFC3339)
	}
	fmt.Printf("subject  %q\nroot     %q\nput      %q\nget      %q\nexpires  %s\n", grant.Subject, grant.Root, grant.Put, grant.Get, expiry)
	return nil
}
