package tempdisk

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Programs save secrets in $HOME, and a deleted image's blocks stay on the disk. So ext4 encrypts the content and names
// in a volume's folders, with a key that is only ever in memory. See Documentation/filesystems/fscrypt.rst in Linux's source.

type volumeKey [unix.FSCRYPT_MAX_KEY_SIZE]byte

// encrypt gives the kernel the key, and applies it to a folder that is empty or has it already.
func (k *volumeKey) encrypt(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	defer folder.Close()
	added := struct {
		unix.FscryptAddKeyArg
		raw volumeKey
	}{raw: *k}
	added.Key_spec.Type, added.Raw_size = unix.FSCRYPT_KEY_SPEC_TYPE_IDENTIFIER, uint32(len(k))
	if err := encryptionRequest(folder, unix.FS_IOC_ADD_ENCRYPTION_KEY, &added); err != nil {
		return err
	}
	policy := unix.FscryptPolicyV2{
		Version:                  unix.FSCRYPT_POLICY_V2,
		Contents_encryption_mode: unix.FSCRYPT_MODE_AES_256_XTS, Filenames_encryption_mode: unix.FSCRYPT_MODE_AES_256_CTS,
		Flags: unix.FSCRYPT_POLICY_FLAG_IV_INO_LBLK_64, // or the kernel would derive and keep a key for each file
	}
	copy(policy.Master_key_identifier[:], added.Key_spec.U[:])
	return encryptionRequest(folder, unix.FS_IOC_SET_ENCRYPTION_POLICY, &policy)
}

func encryptionRequest[T any](folder *os.File, request uintptr, argument *T) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, folder.Fd(), request, uintptr(unsafe.Pointer(argument))); errno != 0 {
		return fmt.Errorf("encrypt a volume: %w", errno)
	}
	return nil
}
