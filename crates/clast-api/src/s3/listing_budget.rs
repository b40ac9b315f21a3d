//! Bounds the memory of the responses that list keys, from their query until a client has read them.

use std::io;
use std::sync::Arc;

use clast_gateway::admission::{Admission, Demand, Permit, Resource};
use s3s::{HttpResponse, S3Error, S3Response, S3Result, s3_error, xml};

use super::list::MAX_PAGE_SIZE;
use super::xml_text::compute_escaped_length;
use crate::admitted::attach_permit;

/// Covers an entry with the longest key, unless that must be escaped.
const ENTRY_LENGTH: usize = 1536;

/// Clones share the budget.
#[derive(Clone)]
pub(super) struct ListingBudget(Admission);

/// The extension of a response that [`ListingBudget::run_listing`] has admitted.
struct ListingReservation {
    caller: Arc<str>,
    length: usize,
    /// They cover `length` bytes in all.
    permits: Vec<Permit>,
}

impl ListingBudget {
    pub(super) fn new(admission: Admission) -> Self {
        Self(admission)
    }

    /// Runs `listing` once the share of `caller` has room for its `page_size` entries.
    pub(super) async fn run_listing<T: xml::Serialize>(
        &self,
        caller: Arc<str>,
        page_size: Option<i32>,
        listing: impl Future<Output = S3Result<T>>,
    ) -> S3Result<S3Response<T>> {
        let entry_count = page_size.map_or(MAX_PAGE_SIZE, |size| size.max(1) as usize);
        let length = entry_count.min(MAX_PAGE_SIZE) * ENTRY_LENGTH;
        let demand = Demand::new(Resource::Listings, length);
        let permit = self.0.admit_request(&caller, demand).await;
        let permit = permit.ok_or_else(create_overload_error)?;
        let mut reservation = ListingReservation {
            caller,
            length,
            permits: vec![permit],
        };
        let mut response = S3Response::new(listing.await?);
        // A document can be four times the estimate, and a refused one must not be allocated.
        self.extend_reservation(&mut reservation, measure_document(&response.output)?)?;
        response.extensions.insert(Arc::new(reservation));
        Ok(response)
    }

    /// Charges the encoded `response` of a listing with its actual length until it has been sent.
    pub(super) fn charge_response(&self, mut response: HttpResponse) -> S3Result<HttpResponse> {
        let reservation = response
            .extensions_mut()
            .remove::<Arc<ListingReservation>>();
        if let Some(mut reservation) = reservation.and_then(Arc::into_inner)
            && let Some(document) = response.body().bytes()
        {
            self.extend_reservation(&mut reservation, document.len())?;
            // Only an estimate can be too long, and the first permit is for that.
            reservation.permits[0].release_bytes(reservation.length - document.len());
            *response.body_mut() = attach_permit(document, reservation.permits).into();
        }
        Ok(response)
    }

    /// Makes `reservation` cover at least `length` bytes, or fails without waiting.
    fn extend_reservation(
        &self,
        reservation: &mut ListingReservation,
        length: usize,
    ) -> S3Result<()> {
        if length > reservation.length {
            let demand = Demand::new(Resource::Listings, length - reservation.length);
            let permit = (self.0).try_admit_growth(&reservation.caller, demand);
            reservation
                .permits
                .push(permit.ok_or_else(create_overload_error)?);
            reservation.length = length;
        }
        Ok(())
    }
}

/// Returns the length of the XML document that a client receives for `output`.
fn measure_document(output: &impl xml::Serialize) -> S3Result<usize> {
    let mut counter = ByteCounter(0);
    let mut serializer = xml::Serializer::new(&mut counter);
    let result = (serializer.decl()).and_then(|()| output.serialize(&mut serializer));
    result.map_err(S3Error::internal_error)?;
    Ok(counter.0)
}

struct ByteCounter(usize);

impl io::Write for ByteCounter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += compute_escaped_length(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn create_overload_error() -> S3Error {
    s3_error!(
        SlowDown,
        "the gateway has too many listings in progress or unread"
    )
}

#[cfg(test)]
mod tests {
    use s3s::{S3ErrorCode, dto};

    use super::*;

    #[tokio::test]
    async fn escaped_page_is_refused_before_it_is_encoded() {
        // The documents have 6.2 MB and 5.2 MB.
        verify_page_limit("'", 16).await;
        verify_page_limit("\r", 19).await;
    }

    async fn verify_page_limit(character: &str, page_count: usize) {
        let object = dto::Object {
            key: Some(character.repeat(1024)),
            ..Default::default()
        };
        let page = dto::ListObjectsV2Output {
            contents: Some(vec![object; MAX_PAGE_SIZE]),
            ..Default::default()
        };
        let budget = ListingBudget::new(Admission::new(Default::default()));
        let list_page = || budget.run_listing("key".into(), None, async { Ok(page.clone()) });
        let mut responses = Vec::new();
        for _ in 0..page_count {
            responses.push(list_page().await.unwrap());
        }
        let error = list_page().await.map(drop).unwrap_err();
        assert_eq!(*error.code(), S3ErrorCode::SlowDown);
        responses.pop();
        assert!(list_page().await.is_ok());
    }
}
