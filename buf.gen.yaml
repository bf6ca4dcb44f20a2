version: v2
plugins:
  - local: [go, tool, -modfile=tools/buf/go.mod, protoc-gen-go]
    out: .
    opt: module=github.com/branchyard/branchyard
  - local: [go, tool, -modfile=tools/buf/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: [module=github.com/branchyard/branchyard, features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal]
  - local: [go, tool, -modfile=tools/buf/go.mod, protoc-gen-connect-go]
    out: .
    opt: [module=github.com/branchyard/branchyard, simple]
