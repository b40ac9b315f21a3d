//! What an I/O error says about the stored data.

use std::io;

use rustix::io::Errno;

/// The class of an I/O error. Only [`Self::Failure`] is evidence about a file or its device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// No space is left.
    Full,
    /// The process lacks descriptors, memory or threads.
    Transient,
    /// The file system denied the operation, or did not reach its storage.
    Inaccessible,
    /// The open descriptors of the file system are invalid, as after an unmount.
    Disconnected,
    /// Stored data may be gone.
    Failure,
}

/// Returns the number of `error`, or of the error of the operating system that it wraps.
///
/// `tempfile`, which the storage engine uses too, keeps that number only in its message.
pub fn find_error_number(error: &io::Error) -> Option<Errno> {
    Errno::from_io_error(error).or_else(|| {
        let message = error.get_ref()?.to_string();
        let (number, _) = message.split_once("(os error ")?.1.split_once(')')?;
        Errno::from_io_error(&io::Error::from_raw_os_error(number.parse().ok()?))
    })
}

/// Classifies `error` by its error number. One without a number is a [`FaultKind::Failure`].
pub fn classify_error(error: &io::Error) -> FaultKind {
    match find_error_number(error) {
        Some(Errno::NOSPC | Errno::DQUOT | Errno::FBIG) => FaultKind::Full,
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::AGAIN | Errno::INTR) => {
            FaultKind::Transient
        }
        Some(
            Errno::ACCESS
            | Errno::PERM
            | Errno::BUSY
            | Errno::TIMEDOUT
            | Errno::CONNRESET
            | Errno::HOSTDOWN
            | Errno::HOSTUNREACH
            | Errno::NETDOWN
            | Errno::NETUNREACH,
        ) => FaultKind::Inaccessible,
        Some(Errno::NOTCONN | Errno::CONNABORTED | Errno::STALE) => FaultKind::Disconnected,
        _ => FaultKind::Failure,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_number_of_a_wrapped_error_is_found() {
        let error = tempfile::NamedTempFile::new_in("/missing/directory").unwrap_err();
        assert_eq!(find_error_number(&error), Some(Errno::NOENT));
        let wrapped = io::Error::other(io::Error::from(Errno::MFILE));
        assert_eq!(classify_error(&wrapped), FaultKind::Transient);
        assert_eq!(find_error_number(&io::Error::other("bad checksum")), None);
    }
}
