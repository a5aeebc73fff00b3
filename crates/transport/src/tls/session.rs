//! One end of a TLS connection, without I/O. Unlike rustls's usual connection it has no buffers while idle.

use std::io;
use std::mem::take;
use std::sync::Arc;

use rustls::CommonState;
use rustls::client::{UnbufferedClientConnection, verify_server_name};
use rustls::server::{ParsedCertificate, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};

use super::greeting::Cursor;
use super::{Admission, CLEAR_PAYLOADS, Configs, Records, Security, member_name};
use crate::handshake::invalid_data;

/// Room for the headers and tags of 64 KiB of records. Where that is not enough, rustls says how much is.
const SEALING_OVERHEAD_BYTES: usize = 128;

/// A TLS session. After an error it is of no further use, but what is unsent then tells the peer why.
pub(crate) struct Tls {
    side: Side,
    /// What has arrived but cannot be opened yet.
    incoming: Vec<u8>,
    outgoing: Vec<u8>,
    pub(super) cursor: Cursor,
    /// Who will admit the peer, and what verifies it. Then `admission` takes its place.
    judge: Option<(Security, Arc<Configs>)>,
    admission: Option<Arc<Admission>>,
}

pub(super) enum Side {
    Caller(UnbufferedClientConnection),
    Callee(UnbufferedServerConnection),
}

/// What rustls does next.
#[derive(PartialEq, Eq)]
enum Progress {
    More,
    NeedsBytes,
    Sealed,
}

impl Tls {
    pub(super) fn start(
        side: Side,
        judge: (Security, Arc<Configs>),
        opening: &[u8],
    ) -> io::Result<Box<Self>> {
        let mut tls = Box::new(Self {
            side,
            incoming: opening.to_vec(),
            outgoing: Vec::new(),
            cursor: Cursor::default(),
            judge: Some(judge),
            admission: None,
        });
        tls.cursor.advance(opening)?;
        tls.open(&mut [], &mut Vec::new()).map(|()| tls)
    }

    /// Takes in bytes from the peer, which it overwrites, and appends to `clear` what they complete.
    pub(crate) fn open(&mut self, arrived: &mut [u8], clear: &mut Vec<u8>) -> io::Result<()> {
        let mut gathered = take(&mut self.incoming);
        let records = if gathered.is_empty() {
            arrived
        } else {
            gathered.extend_from_slice(arrived);
            &mut gathered
        };
        let mut used = 0;
        loop {
            match self.step(&mut records[used..], clear, &[]) {
                Ok((count, Progress::More)) => used += count,
                Ok((count, _)) => break self.incoming = records[used + count..].to_vec(),
                Err(error) => {
                    if self.state().wants_write() {
                        // That is its alert, which it hands over without looking at any record.
                        let _ = self.step(&mut [], clear, &[]);
                    }
                    return Err(error);
                }
            }
        }
        self.admit_peer()
    }

    /// The peer's, once the handshake is over.
    pub(crate) fn admission(&self) -> Option<Arc<Admission>> {
        self.admission.clone()
    }

    /// Whether the peer's certificate has ceased to count.
    pub(crate) fn is_withdrawn(&self) -> bool {
        self.admission.as_ref().is_some_and(|it| it.is_withdrawn())
    }

    fn admit_peer(&mut self) -> io::Result<()> {
        if !self.is_handshaking()
            && let Some((security, used)) = self.judge.take()
        {
            self.admission = self.state().peer_certificates().map(|chain| security.admit(chain, &used));
        }
        // A callee goes on until it can tell the caller why it is refused.
        if matches!(self.side, Side::Caller(_)) && self.is_withdrawn() { Err(withdrawn()) } else { Ok(()) }
    }

    /// Encrypts `clear`, and adds it to what is unsent. The handshake must be over.
    pub(crate) fn seal(&mut self, clear: &[u8]) -> io::Result<()> {
        // Whole records were opened as they arrived, so rustls gets nothing out of this but the right state.
        let mut incoming = take(&mut self.incoming);
        loop {
            let (count, progress) = self.step(&mut incoming, &mut Vec::new(), clear)?;
            incoming.drain(..count);
            match progress {
                Progress::More => {}
                Progress::Sealed => break self.incoming = incoming,
                Progress::NeedsBytes => return Err(invalid_data("the TLS handshake is not over")),
            }
        }
        Ok(())
    }

    /// What has to be written to the peer.
    pub(crate) fn unsent(&self) -> &[u8] {
        &self.outgoing
    }

    pub(crate) fn take_unsent(&mut self) -> Vec<u8> {
        take(&mut self.outgoing)
    }

    /// Shows what is unsent to `write`, and removes as much as it says that it wrote.
    pub(crate) fn drain(&mut self, write: impl FnOnce(&[u8]) -> io::Result<usize>) -> io::Result<usize> {
        write(&self.outgoing).inspect(|&count| self.outgoing = self.outgoing[count..].to_vec())
    }

    /// Leaves the rest of the connection to those. The handshake must be over, with nothing unsent or unopened.
    pub(crate) fn into_records(self) -> io::Result<Records> {
        if !self.incoming.is_empty() || !self.outgoing.is_empty() {
            return Err(invalid_data("the TLS greeting has not ended with a record"));
        }
        Records::new(self.side)
    }

    pub(crate) fn is_handshaking(&self) -> bool {
        self.state().is_handshaking()
    }

    /// Whether a stream stays encrypted after its greeting. Only an agreement on the contrary ends that.
    pub(crate) fn covers_payloads(&self) -> bool {
        self.state().alpn_protocol() != Some(CLEAR_PAYLOADS)
    }

    /// The authority also signs for those who are not members, and rustls checks only a callee's name.
    pub(crate) fn check_membership(&self) -> io::Result<()> {
        let certificate = self.state().peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.ok_or_else(|| invalid_data("the peer showed no certificate"))?;
        ParsedCertificate::try_from(certificate)
            .and_then(|certificate| verify_server_name(&certificate, &member_name()))
            .map_err(|_| invalid_data("the peer's certificate is not a node's"))
    }

    fn state(&self) -> &CommonState {
        match &self.side {
            Side::Caller(side) => side,
            Side::Callee(side) => side,
        }
    }

    /// Returns how much of `records` rustls is done with.
    fn step(
        &mut self,
        records: &mut [u8],
        opened: &mut Vec<u8>,
        to_seal: &[u8],
    ) -> io::Result<(usize, Progress)> {
        match &mut self.side {
            Side::Caller(side) => {
                follow(side.process_tls_records(records), opened, to_seal, &mut self.outgoing)
            }
            Side::Callee(side) => {
                follow(side.process_tls_records(records), opened, to_seal, &mut self.outgoing)
            }
        }
    }
}

/// The error that ends a connection whose peer's admission has been withdrawn.
pub(crate) fn withdrawn() -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, "the peer's certificate is no longer trusted")
}

fn follow<Data>(
    UnbufferedStatus { mut discard, state }: UnbufferedStatus<Data>,
    opened: &mut Vec<u8>,
    to_seal: &[u8],
    outgoing: &mut Vec<u8>,
) -> io::Result<(usize, Progress)> {
    match state.map_err(invalid_data)? {
        ConnectionState::ReadTraffic(mut traffic) => {
            while let Some(record) = traffic.next_record().transpose().map_err(invalid_data)? {
                discard += record.discard;
                opened.extend_from_slice(record.payload);
            }
        }
        ConnectionState::EncodeTlsData(mut record) => {
            append(outgoing, 0, |room| match record.encode(room) {
                Err(EncodeError::InsufficientSize(error)) => Ok(Err(error.required_size)),
                outcome => outcome.map(Ok).map_err(invalid_data),
            })?
        }
        ConnectionState::TransmitTlsData(records) => records.done(),
        ConnectionState::BlockedHandshake => return Ok((discard, Progress::NeedsBytes)),
        ConnectionState::WriteTraffic(mut traffic) => {
            let needed = to_seal.len() + to_seal.len().div_ceil(64 << 10) * SEALING_OVERHEAD_BYTES;
            if !to_seal.is_empty() {
                append(outgoing, needed, |room| match traffic.encrypt(to_seal, room) {
                    Err(EncryptError::InsufficientSize(error)) => Ok(Err(error.required_size)),
                    outcome => outcome.map(Ok).map_err(invalid_data),
                })?;
            }
            return Ok((discard, Progress::Sealed));
        }
        _ => return Err(io::ErrorKind::UnexpectedEof.into()),
    }
    Ok((discard, Progress::More))
}

/// Offers `fill` room at the end of `bytes`. It says how much it has used, or else how much it needs.
fn append(
    bytes: &mut Vec<u8>,
    mut room: usize,
    mut fill: impl FnMut(&mut [u8]) -> io::Result<Result<usize, usize>>,
) -> io::Result<()> {
    let start = bytes.len();
    loop {
        bytes.resize(start + room, 0);
        match fill(&mut bytes[start..])? {
            Ok(used) => break bytes.truncate(start + used),
            Err(needed) => room = needed,
        }
    }
    Ok(())
}
