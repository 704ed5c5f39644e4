//go:build !linux

package main

import (
	"context"
	"errors"
	"os"
)

func enterNamespaces(context.Context) (*os.File, error) { return nil, errors.New("that takes Linux") }
