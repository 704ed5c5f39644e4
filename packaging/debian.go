package main

import (
	"errors"
	"os"
	"path"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

func (r release) debian() (string, error) {
	info := nfpm.WithDefaults(&nfpm.Info{
		Name: "perch", Version: r.version, Arch: r.arch, Section: "database", Description: description, Maintainer: "The Perch authors",
	})
	info.Depends = []string{"passwd", "procps"}
	info.Suggests = []string{"chrony"}
	info.Scripts.PostInstall = path.Join(checkout, "deploy/debian/postinst")
	info.Scripts.PreRemove = path.Join(checkout, "deploy/debian/prerm")
	info.Contents = files.Contents{
		{Source: r.binary, Destination: "/usr/bin/perch"},
		{Source: path.Join(checkout, "deploy/*.service"), Destination: "/usr/lib/systemd/system/"},
		{Source: path.Join(checkout, "deploy/30-perch.conf"), Destination: "/usr/lib/sysctl.d/30-perch.conf"},
		{Source: path.Join(checkout, "deploy/{alerts.yml,*.json}"), Destination: "/usr/share/perch/"},
		{Source: path.Join(checkout, "*.md"), Destination: "/usr/share/doc/perch/"},
		{Source: path.Join(checkout, "docs"), Destination: "/usr/share/doc/perch/docs", Type: files.TypeTree},
		{Destination: "/etc/perch", Type: files.TypeDir},
	}
	file, err := os.Create(r.path(".deb"))
	if err != nil {
		return "", err
	}
	return file.Name(), errors.Join(deb.Default.Package(info, file), file.Close())
}
