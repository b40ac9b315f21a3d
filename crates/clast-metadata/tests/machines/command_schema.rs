//! The schema of everything that enters a Raft log changes only together with the format version.
//!
//! `command_schema.txt` starts with [`FormatVersion::LATEST`]. Each further line has a type, field or
//! variant, after the version in which it was recorded. The schema comes from the source code, because
//! tracing the deserializers would miss serde attributes and fail at each validated type.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{env, fs};

use clast_rpc::FormatVersion;
use quote::{ToTokens, quote};
use syn::visit::{self, Visit};
use syn::{Attribute, Fields, Item, Visibility};
use walkdir::WalkDir;

const UPDATE_VARIABLE: &str = "UPDATE_COMMAND_SCHEMA";
/// The crates that define logged types. A name resolves to the first of them that has it, starting
/// at the crate that uses the name.
const CRATES: [&str; 5] = ["metadata", "raft", "rpc", "planner", "codec"];

/// The index of a crate in [`CRATES`], and a type name.
type TypeName = (usize, String);

#[derive(Default)]
struct Definition {
    is_public: bool,
    lines: Vec<String>,
    used_names: Vec<String>,
}

impl Visit<'_> for Definition {
    fn visit_path_segment(&mut self, segment: &syn::PathSegment) {
        self.used_names.push(segment.ident.to_string());
        visit::visit_path_segment(self, segment);
    }
}

impl Definition {
    fn add_line(&mut self, path: &str, field_type: Option<&syn::Type>, attributes: &[Attribute]) {
        let attributes = (attributes.iter()).filter(|attribute| attribute.path().is_ident("serde"));
        let tokens = quote!(#field_type #(#attributes)*).to_string();
        // An attribute such as `try_from` names the encoded type in a string.
        self.used_names.extend(tokens.split('"').map(str::to_owned));
        let line = format!("{path} {}", tokens.replace(' ', ""));
        self.lines.push(line.trim_end().to_owned());
        if let Some(field_type) = field_type {
            self.visit_type(field_type);
        }
    }

    fn add_fields(&mut self, path: &str, fields: &Fields, attributes: &[Attribute]) {
        self.add_line(path, None, attributes);
        for (field, member) in fields.iter().zip(fields.members()) {
            let path = format!("{path}.{}", member.to_token_stream());
            self.add_line(&path, Some(&field.ty), &field.attrs);
        }
    }
}

fn derives_serde(attributes: &[Attribute]) -> bool {
    (attributes.iter())
        .filter(|attribute| attribute.path().is_ident("derive"))
        .any(|attribute| {
            attribute
                .to_token_stream()
                .to_string()
                .contains("Serialize")
        })
}

/// The serializable types of [`CRATES`], and the names of the commands among them.
#[derive(Default)]
struct TypeTable {
    definitions: BTreeMap<TypeName, Definition>,
    commands: Vec<TypeName>,
}

impl TypeTable {
    fn get_definition(
        &mut self,
        crate_index: usize,
        name: &syn::Ident,
        visibility: &Visibility,
    ) -> &mut Definition {
        let key = (crate_index, name.to_string());
        let definition = self.definitions.entry(key).or_default();
        definition.is_public |= matches!(visibility, Visibility::Public(_));
        definition
    }

    fn add_item(&mut self, crate_index: usize, item: &Item) {
        match item {
            Item::Struct(item) if derives_serde(&item.attrs) => {
                let definition = self.get_definition(crate_index, &item.ident, &item.vis);
                definition.add_fields(&item.ident.to_string(), &item.fields, &item.attrs);
            }
            Item::Enum(item) if derives_serde(&item.attrs) => {
                let definition = self.get_definition(crate_index, &item.ident, &item.vis);
                definition.add_line(&item.ident.to_string(), None, &item.attrs);
                for variant in &item.variants {
                    let path = format!("{}::{}", item.ident, variant.ident);
                    definition.add_fields(&path, &variant.fields, &variant.attrs);
                }
                // The payload of a log entry in `clast-raft`.
                if item.ident == "Command" {
                    self.commands.push((crate_index, item.ident.to_string()));
                }
            }
            Item::Type(item) => {
                let definition = self.get_definition(crate_index, &item.ident, &item.vis);
                definition.add_line(&item.ident.to_string(), Some(&item.ty), &[]);
            }
            Item::Impl(item)
                if item
                    .trait_
                    .iter()
                    .any(|(_, path, _)| path.is_ident("Command")) =>
            {
                let name = item.self_ty.to_token_stream().to_string();
                self.commands.push((crate_index, name));
            }
            _ => {}
        }
    }
}

/// Returns the lines of every command and of the types that it contains.
fn read_schema(crate_directory: &Path) -> BTreeSet<String> {
    let mut table = TypeTable::default();
    for (crate_index, name) in CRATES.iter().enumerate() {
        for entry in WalkDir::new(crate_directory.join(format!("../clast-{name}/src"))) {
            let path = entry.unwrap().into_path();
            if path.extension().is_some_and(|extension| extension == "rs") {
                let file = syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap();
                for item in &file.items {
                    table.add_item(crate_index, item);
                }
            }
        }
    }
    let (mut lines, mut pending_names) = (BTreeSet::new(), table.commands);
    while let Some((first_index, name)) = pending_names.pop() {
        for index in first_index..CRATES.len() {
            if let Some(definition) = table.definitions.get_mut(&(index, name.clone()))
                && (index == first_index || definition.is_public)
            {
                lines.extend(definition.lines.drain(..));
                pending_names.extend(definition.used_names.drain(..).map(|name| (index, name)));
                break;
            }
        }
    }
    lines
}

#[test]
fn command_schema_changes_only_with_the_format_version() {
    let crate_directory = env::current_dir().unwrap();
    let path = crate_directory.join("tests/machines/command_schema.txt");
    let (schema, snapshot) = (
        read_schema(&crate_directory),
        fs::read_to_string(&path).unwrap(),
    );
    let mut versions = BTreeMap::from_iter(snapshot.lines().map(|line| {
        let (version, line) = line.split_once(' ').unwrap();
        (line, FormatVersion(version.parse().unwrap()))
    }));
    let recorded_latest = versions.remove("LATEST").unwrap();

    let removed = Vec::from_iter(versions.keys().filter(|line| !schema.contains(**line)));
    assert!(
        removed.is_empty(),
        "existing logs may contain {removed:#?}; edit {path:?} only if they are decoded as before"
    );
    if let Ok(version) = env::var(UPDATE_VARIABLE) {
        let new_version = FormatVersion(version.parse().unwrap());
        assert!(
            new_version > recorded_latest,
            "format version {recorded_latest} is frozen, so {UPDATE_VARIABLE} must exceed it"
        );
        let mut lines = vec![format!("{} LATEST\n", FormatVersion::LATEST)];
        for line in &schema {
            let version = versions.get(line.as_str()).unwrap_or(&new_version);
            lines.push(format!("{version} {line}\n"));
        }
        return fs::write(path, lines.concat()).unwrap();
    }
    let added =
        Vec::from_iter((schema.iter()).filter(|line| !versions.contains_key(line.as_str())));
    assert!(
        added.is_empty() && recorded_latest == FormatVersion::LATEST,
        "the snapshot of format version {recorded_latest} is outdated, and lacks {added:#?}; make \
         `get_required_format` return a later VERSION for each addition, and run this test with \
         {UPDATE_VARIABLE}=VERSION"
    );
}
