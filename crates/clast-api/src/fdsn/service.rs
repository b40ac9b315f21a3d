//! What the services say about themselves. ObsPy sends only parameters that the WADL lists.

/// A parameter's name and XML Schema type.
type Parameter = (&'static str, &'static str);

const COMMON_PARAMETERS: [Parameter; 10] = [
    ("starttime", "dateTime"),
    ("endtime", "dateTime"),
    ("network", "string"),
    ("station", "string"),
    ("location", "string"),
    ("channel", "string"),
    ("quality", "string"),
    ("format", "string"),
    ("nodata", "int"),
    ("asof", "dateTime"),
];
const RECORD_PARAMETERS: [Parameter; 3] = [
    ("minimumlength", "double"),
    ("longestonly", "boolean"),
    ("trim", "boolean"),
];
const EXTENT_PARAMETERS: [Parameter; 4] = [
    ("merge", "string"),
    ("orderby", "string"),
    ("limit", "int"),
    ("includerestricted", "boolean"),
];
const SPAN_PARAMETERS: [Parameter; 2] = [("mergegaps", "double"), ("show", "string")];

#[derive(Clone, Copy)]
pub(super) enum Service {
    Dataselect,
    Availability,
}

impl Service {
    pub(super) fn from_name(name: &str) -> Option<Self> {
        match name {
            "dataselect" => Some(Self::Dataselect),
            "availability" => Some(Self::Availability),
            _ => None,
        }
    }

    pub(super) fn get_path(self) -> &'static str {
        match self {
            Self::Dataselect => "/fdsnws/dataselect/1/",
            Self::Availability => "/fdsnws/availability/1/",
        }
    }

    pub(super) fn get_version(self) -> &'static str {
        match self {
            Self::Dataselect => "1.1.0",
            Self::Availability => "1.0.0",
        }
    }

    fn list_resources(self) -> Vec<(&'static str, Vec<Parameter>)> {
        let common = &COMMON_PARAMETERS[..];
        match self {
            Self::Dataselect => vec![("query", [common, &RECORD_PARAMETERS].concat())],
            Self::Availability => vec![
                (
                    "query",
                    [common, &EXTENT_PARAMETERS, &SPAN_PARAMETERS].concat(),
                ),
                ("extent", [common, &EXTENT_PARAMETERS].concat()),
            ],
        }
    }

    pub(super) fn describe_usage(self, base_path: &str) -> String {
        let mut text = format!(
            "Clast {base_path}{} version {}\n\n",
            self.get_path(),
            self.get_version()
        );
        for (name, parameters) in self.list_resources() {
            let parameters = Vec::from_iter(parameters.iter().map(|&(name, _)| name)).join(", ");
            text += &format!("{name}, {name}auth (GET or POST): {parameters}\n");
        }
        text + "version, application.wadl\n\nUser and password are an access key and its secret.\n"
    }

    pub(super) fn build_wadl(self, base_path: &str) -> String {
        let mut resources = String::new();
        for (name, parameters) in self.list_resources() {
            let parameters = String::from_iter(parameters.iter().map(|(name, schema_type)| {
                format!("<param name='{name}' style='query' type='xs:{schema_type}'/>\n")
            }));
            for path in [name, &format!("{name}auth")] {
                resources += &format!(
                    "<resource path='{path}'>\n\
                     <method name='GET' id='{path}'><request>\n{parameters}</request></method>\n\
                     <method name='POST' id='{path}Post'/>\n</resource>\n"
                );
            }
        }
        format!(
            "<?xml version='1.0' encoding='UTF-8'?>\n\
             <application xmlns='http://wadl.dev.java.net/2009/02' \
             xmlns:xs='http://www.w3.org/2001/XMLSchema'>\n<resources base='{base_path}{}'>\n{resources}\
             <resource path='version'><method name='GET'/></resource>\n\
             <resource path='application.wadl'><method name='GET'/></resource>\n\
             </resources>\n</application>\n",
            self.get_path()
        )
    }
}
