package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/relaymesh/relaymesh/internal/identity"
)

type certCommand struct {
	CA     certCACommand     `cmd:"" name:"ca" help:"Create the mesh's certificate authority: ca.crt and ca.key."`
	Relay  certRelayCommand  `cmd:"" help:"Issue a relay certificate: NAME.crt and NAME.key."`
	Client certClientCommand `cmd:"" help:"Issue a client certificate that carries a grant: NAME.crt and NAME.key."`
	Admin  certAdminCommand  `cmd:"" help:"Issue a certificate for the admin servers of relays with admin-tls: NAME.crt and NAME.key."`
}

type certOutputFlags struct {
	Out string `default:"." placeholder:"DIRECTORY" help:"Directory for the new files, created if necessary. No file is overwritten."`
}

func (f certOutputFlags) writeKeyPair(name string, keyPair identity.KeyPair) error {
	certificate, err := keyPair.ParseCertificate()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(f.Out, 0o755); err != nil {
		return err
	}
	certificatePath, keyPath := filepath.Join(f.Out, name+".crt"), filepath.Join(f.Out, name+".key")
	if err := keyPair.WriteFiles(certificatePath, keyPath); err != nil {
		return err
	}
	fmt.Printf("wrote %s and %s, valid until %s\n", certificatePath, keyPath, certificate.Leaf.NotAfter.Format(time.DateOnly))
	return nil
}

type certIssueFlags struct {
	certOutputFlags
	CADirectory string `name:"ca-directory" placeholder:"DIRECTORY" help:"Directory that holds ca.crt and ca.key (default: that of --out)."`
	Days        uint16 `default:"365" help:"Days for which the certificate is valid."`
}

func (f certIssueFlags) loadAuthority() (*identity.Authority, error) {
	return identity.LoadAuthority(cmp.Or(f.CADirectory, f.Out))
}

func convertDaysToDuration(dayCount uint16) time.Duration {
	return time.Duration(dayCount) * 24 * time.Hour
}

type certCACommand struct {
	certOutputFlags
	Days uint16 `default:"3650" help:"Days for which the authority is valid."`
}

func (c *certCACommand) Run() error {
	authority, err := identity.CreateAuthority(convertDaysToDuration(c.Days))
	if err != nil {
		return err
	}
	return c.writeKeyPair("ca", authority.KeyPair)
}

type certRelayCommand struct {
	certIssueFlags
	Name string   `arg:"" help:"The relay's name, unique in the mesh."`
	Host []string `placeholder:"HOST" help:"DNS name or IP address by which clients verify the relay (repeatable). Peers need none."`
}

func (c *certRelayCommand) Run() error {
	authority, err := c.loadAuthority()
	if err != nil {
		return err
	}
	keyPair, err := authority.IssueRelay(c.Name, c.Host, convertDaysToDuration(c.Days))
	if err != nil {
		return err
	}
	return c.writeKeyPair(c.Name, keyPair)
}

type certClientCommand struct {
	certIssueFlags
	Name string `arg:"" help:"The client's name, for logs."`
	grantFlags
}

func (c *certClientCommand) Run() error {
	authority, err := c.loadAuthority()
	if err != nil {
		return err
	}
	client := identity.Client{Name: c.Name, Grant: identity.Grant{Root: c.Root, Put: c.Put, Get: c.Get}}
	keyPair, err := authority.IssueClient(client, convertDaysToDuration(c.Days))
	if err != nil {
		return err
	}
	return c.writeKeyPair(c.Name, keyPair)
}

type certAdminCommand struct {
	certIssueFlags
	Name string `arg:"" help:"The holder's name, which deny-client can list."`
}

func (c *certAdminCommand) Run() error {
	authority, err := c.loadAuthority()
	if err != nil {
		return err
	}
	keyPair, err := authority.IssueAdmin(c.Name, convertDaysToDuration(c.Days))
	if err != nil {
		return err
	}
	return c.writeKeyPair(c.Name, keyPair)
}
