package limits

import "errors"

// ErrOutgrown says that a program has lost a process while it was confined to less memory than its limit.
var ErrOutgrown = errors.New("it has outgrown the memory that was free")
