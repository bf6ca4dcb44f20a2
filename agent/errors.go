package agent

import (
	"errors"
	"syscall"
)

// Error is a call that the branch refused.
type Error struct {
	Code    string // the name of an errno, such as "ENOENT"
	Message string
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the errno, so that errors.Is(err, fs.ErrNotExist) works.
func (e *Error) Unwrap() error {
	for errno, code := range codes {
		if code == e.Code {
			return errno
		}
	}
	return syscall.EIO
}

var codes = map[syscall.Errno]string{
	syscall.ENOENT:       "ENOENT",
	syscall.EEXIST:       "EEXIST",
	syscall.EISDIR:       "EISDIR",
	syscall.ENOTDIR:      "ENOTDIR",
	syscall.ENOTEMPTY:    "ENOTEMPTY",
	syscall.EINVAL:       "EINVAL",
	syscall.EACCES:       "EACCES",
	syscall.EDQUOT:       "EDQUOT",
	syscall.EFBIG:        "EFBIG",
	syscall.ENOMEM:       "ENOMEM",
	syscall.ENOSPC:       "ENOSPC",
	syscall.ENAMETOOLONG: "ENAMETOOLONG",
	syscall.EAGAIN:       "EAGAIN",
	syscall.ESTALE:       "ESTALE",
}

// Code returns the protocol's name for the errno in err's chain, or "EIO".
func Code(err error) string {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && codes[errno] != "" {
		return codes[errno]
	}
	return "EIO"
}
