package main

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaymesh/relaymesh/internal/auth"
)

func TestTokenKeyWritesAPrivateAndAPublicFileOnce(t *testing.T) {
	t.Chdir(t.TempDir())
	command := tokenKeyCommand{Name: "token", Algorithm: "ES256"}
	require.NoError(t, command.Run())
	require.ErrorIs(t, command.Run(), os.ErrExist)

	privateKeys, _, err := auth.LoadKeys([]string{"token.jwk"}, auth.OperationSign)
	require.NoError(t, err)
	publicKeys, _, err := auth.LoadKeys([]string{"token.pub.jwk"}, auth.OperationVerify)
	require.NoError(t, err)
	assert.True(t, publicKeys[0].IsPublic())
	token, err := auth.IssueToken(privateKeys[0], auth.Grant{Get: []string{""}}, "", "", time.Now())
	require.NoError(t, err)
	require.NoError(t, (&tokenVerifyCommand{Key: []string{"token.pub.jwk"}, Token: token + "\r\n"}).Run())
}

func TestTokenKeyNeverWritesASecretAsPublic(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, (&tokenKeyCommand{Name: "token", Algorithm: "HS256"}).Run())
	assert.FileExists(t, "token.jwk")
	assert.NoFileExists(t, "token.pub.jwk")
}

func TestTokenIssueRefusesAUselessToken(t *testing.T) {
	assert.ErrorContains(t, (&tokenIssueCommand{Lifetime: time.Hour}).Run(), "would grant nothing")
	assert.ErrorContains(t, (&tokenIssueCommand{grantFlags: grantFlags{Get: []string{""}}, Lifetime: -time.Hour}).Run(), "--lifetime")
}

func TestTokenIssueFailsIfItCannotWriteTheToken(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, (&tokenKeyCommand{Name: "token", Algorithm: "ES256"}).Run())
	readOnly, err := os.Open("token.jwk")
	require.NoError(t, err)
	defer readOnly.Close()
	defer func(original *os.File) { os.Stdout = original }(os.Stdout)
	os.Stdout = readOnly
	command := tokenIssueCommand{Key: "token.jwk", grantFlags: grantFlags{Get: []string{""}}, Lifetime: time.Hour}
	assert.ErrorContains(t, command.Run(), "write")
}
