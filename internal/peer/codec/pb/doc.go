// Package pb is generated from perch.proto. Only package codec uses it.
package pb

//go:generate sh -c "protoc --plugin=protoc-gen-go=`go tool -n protoc-gen-go` --plugin=protoc-gen-vt=`go tool -n protoc-gen-go-vtproto` --go_out=paths=source_relative:. --vt_out=paths=source_relative,features=marshal+unmarshal+size:. perch.proto"
